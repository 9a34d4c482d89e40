# After an election, dead nodes counted as cut off from the leader

**Found by** a model-run test of the fixes. A regression of [the fix for staggered partitions](staggered-partition-moves-in-sync-sets.md), never released.
Two nodes were permanently down, and one of three live nodes crashed together with the leader. Writes stalled for 1.3 s instead of 0.12 s, in 3 of 3 runs. It also showed with three dead nodes and two of six. No write was at risk.

**Cause.** In an election, every node asks every controller for the leader, and a query counts for 1 s. The new leader took those queries for ones of the dead nodes, and waited for a silent majority.

**Fix.** The leader subtracts the nodes that have asked it too. The stall is 0.12 s again, and the staggered partition still moves no in-sync set.

**Elsewhere.** The handover to a better connected controller already made that comparison.

**Test.** `TestNodesThatAlsoQueryTheLeaderAreNotCutOff` fails without the subtraction.

**Cost.** The counts are compared, not the nodes' ids. A node that starts during a staggered partition and reaches only the leader lowers the count by one for 1 s.
