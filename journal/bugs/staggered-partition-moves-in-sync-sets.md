# A leader that lost two racks in turn moved the in-sync sets into its own

**Found by** a model-run test of the fixes. The leader and one rack lost a second rack, and 0.4 s or more later the third. None of 1,200 documents was readable. The fix of [the simultaneous case](leader-moves-in-sync-sets-into-its-rack.md) missed this.

**Cause.** The test for a silent majority ignored nodes that were already down, so the third rack was only half of the rest.

**Fix.** Down nodes count as silent, up to the number of nodes that ask another voter for a leader. While the leader waits for such a majority, it also postpones the requests of primaries.

**Failed attempt.** The wait alone still left 2 to 5 of 12 shards unavailable. The primaries in the leader's rack had their last replica replaced, which needs no verdict on its node.

**Tests.** `TestDownNodesThatReachAnotherVoterCountTowardASilentMajority` and `TestCutOffLeaderPostponesTheRequestsOfPrimaries`.

**Cost.** If some nodes are down and the leader loses others, so that it hears a minority, the verdict and the removals come 1.8 s later. That requires a node that searches for a leader, and [does not reach this one](election-counts-dead-nodes-as-cut-off.md).
