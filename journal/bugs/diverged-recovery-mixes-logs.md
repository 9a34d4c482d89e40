# A recovery of diverged histories left different logs in sync

**Found by** a model-run test of the fixes. The bug is older than [the fix that it tested](recovery-follows-shorter-fork.md). Each history had one failover, and so a term 2.
One node of the rejected history crashed before it saved that history's state. After `recover-cluster --accept-data-loss`, health was green, but `verify` failed.
Once that node was the primary, 20 of the followed history's 100 writes were gone.

**Cause.** The node's saved state preceded both histories, so it did not count as diverged. Its log ended in the primary's term, and was taken for a prefix. With a later term, it became the primary.

**Fix.** A copy on such a node is not used if it ends in a later term than the node's state has, and a node of the followed history has an intact member. It is kept for `salvage`.

**Test.** `TestRecoveryKeepsACopyOfAnUnsavedTermAsUnlisted`, seen to fail without the fix.

**Cost and limits.** If the node did follow the chosen history, its copy is rebuilt, and any write that only such copies have needs `salvage`. If no node with the followed history's state has an intact member,
logs of both histories can still meet in one term; the runbook's final `verify` shows that. This was read, not run.
