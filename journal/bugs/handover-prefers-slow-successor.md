# An unreachable leader handed over to a slow controller beside a healthy one

**Found by** a model-run test of the fixes. A regression of [the suspension of elections](slow-controller-cannot-take-over.md), never released.
The nodes lost the leader, but reached both followers, one of which had syncs of 600 ms. That one paused during the handover, and a node crashed.
Writes stalled for 7.9 s in 3 of 3 runs, and for 2.2 to 3 s on `ba7de9f`. Without the pause, they stalled for 6.1 s instead of 4.6 s. No write was at risk.

**Cause.** Among voters that equally many nodes reach, the leader chose the first. A slow one then made the healthy follower start no election for 8 s.

**Fix.** Among those, it chooses the fastest disk. An unknown latency counts as 250 ms. The stall is now below 0.1 s.

**Elsewhere.** The handover of a slow leader already chose the fastest disk. [That of a leader whose sessions stall](stalled-leader-wins-its-own-handover.md) does not.

**Test.** `TestUnreachableLeaderPrefersTheFastestOfEquallyQueriedVoters` fails without the comparison.

**Cost.** None. The suspension remains if more nodes reach the slow controller than any other.
