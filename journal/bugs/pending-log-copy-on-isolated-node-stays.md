# A log copy on an isolated node was never replaced

**Found by** a model-run test of the control plane. A shard lost two nodes, and its log copy went to a spare that reached only the controllers. Writes failed for 99 s beside another spare.

**Cause.** `PlanLogCopies` counted a log copy that was never verified as working for as long as its node was up.

**Fix.** It counts only on a healthy node that the primary has not reported as silent. [The rack invariant](../two-racks.md) needs that, because a rebuild in the primary's rack no longer ends such a wait.

**Test.** `TestLogCopyOnAnIsolatedNodeIsReplaced`.
