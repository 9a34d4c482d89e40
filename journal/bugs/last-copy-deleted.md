# A returning node deleted the last copy of a shard

**Found by** a model-run test of the operator's tools. All three members had lost their disks in a power loss. A fourth node with an older copy started, and
deleted it.

**Cause.** `mayHoldMissingData` counted members on dead and replaced nodes as working. Without a primary nothing marks them as failed.

**Fix.** Only verified members on live nodes count. Right after an outage the state still shows dead nodes as alive, so a copy that is unlisted at the node's
start also stays for 5 s, and then until a leader has confirmed a barrier.

**Tests.** `TestReturningNodeDropsUnlistedCopyOnlyIfMembersAreAlive`, which fails with the earlier condition.

**Cost and limits.** An obsolete copy is deleted about 5 s later, or after 8 failure timeouts if that is longer (`TestLivenessCheckScalesWithTheFailureTimeout`).
