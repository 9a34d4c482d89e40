# The early election with six controllers

## Problem

In [the slice](slice-scenario.md), about a third of the losses of the leader's zone stalled all requests for 0.6 to 1 s, and the others for about 0.15 s. The logs of a slow run had no [early election](leader-change.md).

With two of six voters silent, a candidate needs the grants of all three others. We found the rest by reading. Two followers that last heard the leader at the same moment reserve their own grants together, and refuse each other.
Each then waited 60 ms for the silent peer, because that one could still have completed the majority. It released its own grant for only 5 ms, and renewed the others' reservations with each attempt. So the split lasted until Raft's own timeout.
With five controllers and one lost, a candidate needs two of three, so a split between two candidates has a winner.

## Options

| Option | Result |
|---|---|
| A voter switches to a candidate with a better log or a lower id | Not built. Two candidates could then both win, if the first one's Raft vote is slowed by its disk |
| A refused candidate waits only as long again as the refusal took, returns its grants, and retries after a delay that depends on its rank (chosen) | Below. A member still grants one candidate at a time |

The withdrawal is a pre-vote request for term 0, which 0.4.0 refuses, so it needs no cluster version.

## Result

`benchmarks/zone-election.sh`, five at a time on an idle machine with 32 cores, in three alternating runs of ten losses each. The figures are the longest wait of any client in a loss. The parts of the change were not measured separately.

| | Median, ms | Five worst, ms | Losses above 300 ms |
|---|---|---|---|
| Before | 197 | 745, 798, 821, 904, 964 | 9 of 30 |
| After | 163 | 212, 216, 217, 223, 335 | 1 of 30 |
