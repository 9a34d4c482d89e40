# A recovery mixed two histories' logs if no node had saved the rejected history's state

**Found by** a model-run test of the fixes. It took an old disk of the only controller, a lost node and `--accept-data-loss`. The only node with the rejected history's state was lost, and another had
its entries of term 2 without that state. `verify` failed, and once that node was the primary, 20 of the followed history's 100 writes were gone.

**Cause.** [The earlier fix](diverged-recovery-mixes-logs.md) distrusted an unsaved term only if some saved state had diverged.

**Fix.** A copy's report has [the origin of its last term](unsaved-node-joins-fork.md). If the followed state's leaderships contradict it, the node counts as diverged: the command names it, needs
`--accept-data-loss`, and keeps its copies for `salvage`. Distrusting every unsaved term was rejected, because after a plain power cut such a copy can hold acknowledged writes.

**Tests.** Those of the other bug, which also run the recovery, and were seen to fail without this check.

**Limits.** The recovery cannot follow a history whose state no node has, even if it is longer. An origin whose leadership began after the followed state's version counts as a continuation.
