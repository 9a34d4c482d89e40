# Churn in the control plane

[The third run on 24 machines](where-the-time-goes.md) showed a livelock, a late verdict, and thousands of handoffs. The fixes were measured in the simulator and in the capacity model. [A later run on those machines](where-the-time-goes.md#answers-to-question-5) showed no livelock, but its hosts were too slow to judge the rest.

## Two livelocks

Copies on one node were added and removed 11,219 times in 30 s. Those shards had copies on two slow nodes, A and B, which both kept up at that time:

1. A is excluded, so the shard needs B, and asks for a log copy in its place.
2. That marks B as failed. The shard can no longer spare A, and adds it, which releases the log copy and removes B.
3. B's verdict still lists the shard as one that needs it, so B is added. A is excluded again.

The primary now holds back a second slow copy while a log copy works for the first, unless the shard needs its rack. We rejected a decision by the leader, because its verdicts lag by up to 100 ms, and one cycle is shorter.

Our first guess was that both nodes had to be substituted. Three scenarios with lasting delays then converged, because the leader saw step 2 before B had caught up. The cycle needs one short stall of B, which is fast afterwards.

The simulator now fails a run in which one shard's primary or members change more than 20 times within 2 s without a new fault. That check catches the scenario above. It did not find it in 2,000 random seeds, and it misses cycles with fewer than 10 changes a second.

In seed 31787 it found a second livelock, with a complete rebuild in each cycle. A shard had more copies than racks, and its slow copy was alone in one. That copy was rebuilt in another rack, and added back for its rack. The replacement was then dropped as a surplus.
A slow copy is now replaced only if its shard keeps as many racks.
[More seeds](seeds-of-version-5.md#with-the-stability-check) found a third livelock, and an error in this check.

## The late verdict

A node lost half of its CPU time, and was declared slow after 5 s. Three nodes in several racks were slow already, which is the limit for 24. Only a node with long delays *and* nothing left to hand off could exceed it, and shedding takes four steps of at least 1 s.
The log shows that node's handoffs in steps, but not the reason for a withheld verdict, so we infer the cause.

Conclusive delays of four times the threshold now get their verdict at once, up to the limit of a third of the nodes. In the model, that took the exclusion from 3.6 s to at most 0.6 s.
A shorter delay beside three slow nodes still gets only fewer primaries, and no name.

## Handoffs

The log names only five shards of each entry, so it gives no exact count of returns:

| Phase | Handoffs | Named | Named before in that phase | Most for one shard |
|---|---|---|---|---|
| Steady, 50 s | 1,997 | 838 | 333 | 9 |
| Outage, 100 s | 998 | 333 | 125 | 5 |
| Recovery, 130 s | 4,116 | 1,109 | 258 | 9 |

We suspected the balancing by traffic. Under skewed load with noise of 50%, it makes 131 handoffs in 1,000 s, and none in the next 1,000, so it is unchanged.
The handoffs came from shedding, which needs no verdict. During the outage, one node went from 11 primaries to 195, 34, 88 and 26, while its steal varied between 1 and 4 cores.

- **The steps of 3 s bypassed the doubling wait.** A node with bursts of steal is fast between them. It must now keep up for one whole wait first.
- **Each step spread to the peers of its peers.** The tolerance is now half of the margin between an even share and the primary limit. That doubles it with all nodes up, and lowers it a little beside a lost rack.

`TestBurstsOfStealMoveFewPrimariesBackAndForth` gives 8 of 24 nodes bursts of 3.5 stolen cores. A return is a handoff to a copy that was the primary within 20 s. Rows are cumulative, and cover three seeds.

| | Handoffs with all nodes | Returns | Mean latency, ms | Returns in the outage | Mean latency in it, ms |
|---|---|---|---|---|---|
| Before | 3,587 to 3,669 | 1,177 to 1,413 | 41, 39, 38 | 193 to 343 | 77, 76, 88 |
| Immediate verdict | 3,462 to 3,610 | 1,261 to 1,378 | 39, 36, 37 | 54 to 433 | 78, 62, 83 |
| One whole wait first | 2,530 to 2,684 | 595 to 746 | 42, 39, 39 | 21 to 134 | 72, 74, 92 |
| Tolerance by the margin | 1,841 to 1,995 | 378 to 440 | 40, 38, 38 | 63 to 85 | 85, 70, 85 |
| Instead: a first wait of 4 s | 2,060 to 2,276 | 379 to 523 | 42, 36, 38 | 44 to 206 | 73, 81, **100** |
| Instead: the wait quadruples | 2,229 to 2,485 | 461 to 674 | 39, 39, 37 | 102 to 232 | 83, 69, **101** |
| That, and twice the tolerance in an outage too | 1,585 to 1,814 | 258 to 380 | 40, 39, 40 | 73 to 150 | **106**, 73, **101** |

The cost is more verdicts with all nodes up: 21 to 23 instead of 17 to 20. With slowly drifting steal, they rose from 11 to 15 to 13 to 17, and the mean latency in the outage went from 99, 72 and 132 ms to 113, 70 and 137.

Primaries still return to a node whose capacity varies, at a third of the rate. Leading them is the only test of that capacity.
