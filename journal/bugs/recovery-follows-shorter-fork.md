# `recover-cluster` followed the history with fewer writes

**Found by** the first test of the runbook's procedure for diverged histories on real processes. The original history had 62 entries and the fork 44, but the command named
a node of the original as diverged. It did ask for `--accept-data-loss`.

**Cause.** One node of the original had stopped before it saved that history's state. Its saved state was an ancestor of both histories, so its log counted for both.
The counts were then equal, and the higher state version won.

**Fix.** Such a node counts for a history only in shards of which no node with that history's own state has a copy.

**Elsewhere.** Its copy was still a candidate for the primary, which was [a second bug](diverged-recovery-mixes-logs.md). `countLogEntries` has no other caller.

**Test.** `TestNodeWithAnUnsavedStateDoesNotMakeAForkLonger` failed without the fix. `TestRecoveryOfDivergedHistoriesKeepsTheWritesOfBoth` runs the procedure.

**Cost.** None.
