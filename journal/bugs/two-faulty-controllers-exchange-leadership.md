# Two controllers that dropped large packets exchanged the leadership

**Found by** a model-run test of the fixes. In 3 of 6 runs, a new index stayed unavailable although the third controller was healthy. The handover was never released.

**Cause.** The successor was random, so it could be the previous leader, which hands over only once in 2 minutes.

**Fix.** The successor is the next voter in the cyclic order of ids. One to which most nodes are connected is preferred, because a voter that they cannot reach would hand the leadership back each time.

**Test.** `TestStalledLeadersHandOverInACycle`. On real processes, 8 of 8 runs recovered within 11 s.

**Cost.** None. Nodes report their connections only from cluster version 4, so before that the order alone decides.
