# A node accepted the replaced password after `users reset-admin` had ended

**Found by** a model-run test of the operator's tools, also on `99148f8`. A node that got the controller's messages 300 ms late accepted a `DELETE` with the old password.

**Cause.** The command goes to the controllers, and waited only until one node had saved the change. A node that changes users waits for all live nodes, for at most 1 s, and then for 300 ms.

**Fix.** The command always waits for those 1.3 s. That gives the same bound, and works with the controllers of earlier releases. Asking the leader would end sooner, but needs a new message.

**Elsewhere.** `init` creates the first administrator, and replaces no password.

**Test.** `TestSecureCluster` checks the wait, and failed without it. The first case got 401 in 20 of 20 attempts.

**Cost.** The command takes 1.3 s longer.
