# Reading of the control plane's changes (model-labelled)

A model that wrote none of this code read most of the controller, the detector, the elections and the failover at `90acee1`, and the changes to placement and transport since `4e7be89`.
That includes the removal of previews and the earlier reviews' fixes. It read few of their tests, and of `core/cluster` only the promotion. It found no way to lose a write or give a wrong answer.

## Fixed: a hung disk caused elections without end

A leader whose disk hangs during an append hands over, but Raft's goroutine never learns of the successor. [An earlier review](review-of-the-control-plane.md#left) had left that.
The controller therefore repeated the handover every 1.4 s, and `TimeoutNow` has no term, so each one deposed the working leader: **7 elections in 10 s, and none now**.
It also reported itself as the leader, and accepted admin requests that could not complete.

It now compares its term with those in its pings. The first attempt failed, because the pings paused between two handovers. `TestDeposedLeaderWithHungDiskStopsActingAsLeader` fails without the change.
The earlier tests ended at the first election. Ending the leadership itself was rejected: if the voter with the later term were removed, Raft could keep leading with nothing to serve the nodes.
That leadership proposes every 2 s, so its queue now holds 16 proposals instead of 4,096.
A second reading (model-labelled) confirmed that limit: a burst merges into one outstanding proposal, so the queue fills only after Raft has accepted nothing for over 30 s.
A full queue drops the proposal without blocking. Its changes are then derived again, and its requests are repeated.

## Left

- **The second rack.** If the leader cannot hear a healthy rack, two locations' suspicion of one of its nodes evicts all of them. A rack that is cut off with the leader is one location, so one stall can supply the other.
  The peers' latency reports would refute the verdict, but come 200 to 500 ms later. The followers' probes would do so in time, but need a new message and a handover. The eviction costs time and no write.
- A `TimeoutNow` that the network delays can still cause one election.
- During an upgrade, one process of the released version is still enough evidence for an early election.

## Measurements

These add what the missed figures lacked. The host withheld up to 37% of the machine's CPU time, and the clusters stalled for up to 0.5 s about every 8 s. So only large differences mean anything. No variant is adopted.

### A silent rack of 1,000 nodes

`BenchmarkFailoverAtScale`, alternating on 8 cores, in milliseconds from the fault. The stalls reproduce what [the large run](failover-at-1000-nodes.md#on-200-machines-the-target-is-missed) could only suspect: **the time goes into the probe's timeout**, which is twice the recent jitter.

| Series | Variant | Verdict proposed | Last promotion at its primary |
|---|---|---|---|
| 1 | Default | 171, 378, 137 | 351, 441, 199 |
| 1 | A probe's least timeout is 30 ms, not 60 | 822, 688, 160 | 876, 768, 252 |
| 1 | No pacing of entries and deltas | 162, 614, 322 | 265, 720, 530 |
| 1 | With the leader: default | 196, 138, 173 | 410, 188, 370 |
| 1 | With the leader: 30 ms | 591, 153, 197 | 732, 273, 489 |
| 1 | With the leader: no pacing | 498, 194, 130 | 616, 281, 201 |
| 2 | Default | 139, 571, 614, 451 | 203, 764, 665, 610 |
| 2 | Default, while profiled | 681, 135, 392, 131 | 812, 188, 468, 192 |
| 2 | A rack's timeout is once the jitter | 162, 284, 309, 333 | 384, 413, 553, 476 |
| 2 | A rack's timeout ignores the jitter | 174, 170, 207, 133 | 317, 270, 405, 193 |

The last variant is the one to try on separate machines. Its cost was not measured: these nodes never suspect a healthy peer, and after a stall of the leader it could evict a whole rack.
The idle leader used 0.19 to 0.54 cores in these runs, against 0.20 on its own machine.

**Profile** of the leader in the 500 ms from its first probe: 1.31 s of CPU time in four runs. Writing to the sessions took 24%, scanning the nodes 16%, reading 15%, building entries 11%, applying them 7%, and comparing latencies 5%.
That is 0.65 cores, so the leader mostly waits.

### A rack of six nodes, against `4e7be89`

[On separate machines](slow-machines.md#against-4e7be89-again) the worst second's p99 had a median of 176 ms against 163. Here `scenario rack-silent` ran with two gateways at 3,000 requests/s, alternating. No write was lost.

| ms from the fault | Verdict | Last entry | Longest wait | The same in the simulator |
|---|---|---|---|---|
| `4e7be89` | 139, 137, 148, 111, 118 | 154, 141, 152, 119, 121 | 282, 151, 215, 137, 414 | |
| `90acee1` | 115, 210, 110, 115, 176 | 150, 216, 113, 118, 192 | 521, 224, 119, 134, 410 | 110 |
| A probe's least timeout is 30 ms | 86, 158, 173, 85, 88 | 91, 162, 178, 88, 94 | 485, 173, 562, 94, 116 | 84 |
| No pacing | 121, 131, 115, 127, 110 | 136, 135, 118, 136, 128 | 191, 185, 124, 208, 181 | 114 |

The first two columns are the profile: detection takes nearly all of the time. Its roofline is 100 ms by design, and both releases' best runs reach about 110. These runs do not separate the releases either.
The shorter probe gains 25 ms, but would evict a node for a stall that much shorter.

### A node that sends late

[The delays](slow-machines.md#alternatives-on-one-machine) had no measured alternatives. The simulator ran six nodes at 500 writes/s, and `scenario slow-node` ran twice with a delay of 30 ms.

| Its copies leave after, s | Simulator, 30 ms late | Simulator, 80 ms | Processes, 30 ms |
|---|---|---|---|
| Default | 1.59 | 0.13 | 3.7, 3.1 |
| Every verdict excludes the copies at once | 1.11 | 0.13 | 2.1, 1.0 |
| The steady rule after 3 reports, not 6 | 1.19 | 0.13 | 1.8, 1.7 |

In the simulator every variant reaches the roofline: the longest wait of seconds 3 to 30, and of the 14 s after them, is the steady 2 ms. It has no CPU costs, though.
The processes' p99 was 434 to 461 ms in every variant, which is the stalls. On separate machines the verdict came within 1.1 s, so neither variant would address those misses.
