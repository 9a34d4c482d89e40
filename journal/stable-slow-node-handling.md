# A stable reaction to slow nodes

The [first design](slow-machines.md) assumed one faulty machine among equals. On 24 virtual machines with 3,000 shards and 350,000 writes/s, whose hosts stole 0 to 5 of 8 cores,
it made the cluster collapse. One rack of three and the leader were cut off for 100 s. Nothing was lost, but the backlog reached 60 s while the median node used 3.5 cores.
[Failure detection](../docs/failure-detection.md#slow-nodes) describes today's behavior.

## What the logs showed

| Symptom | Cause |
|---|---|
| 81 verdicts in 6 minutes, with about 1,000 handoffs and 800 removals per 10 s | The threshold was three times the lower quartile, about 65 ms. Nodes with 2 to 5 stolen cores took 100 to 300 ms, and there were more of them than the limit of 8. At the limit, each suspect displaced a node that had kept up for 5 s without primaries, which cancelled the doubling of the wait. That node got all of its primaries back at once. Each verdict also removed a late node from the comparison, so the next one stood out |
| 615 failed transfers | The rebuild delay also ran during the probation. Rebuilds began for nodes that kept up, and their return cancelled them. The outage cancelled others |
| 0 to 340 primaries per node | A slow node's primaries went to its 8 peers, or 4 in the outage, without a bound. Balancing skipped each shard with an excluded copy |
| 1,127 promotions in 10 s without a node down | Two verdicts brought four nodes to about 280 primaries. They sent 180 to 200 MB/s, got no acknowledgement for 600 ms on some shards, and asked to remove replicas on two healthy peers. With no third rack to ask, that is the evidence of isolation. Each lost all primaries for 10 s, which gave others up to 387. The log names no cause; we infer it from the promotions and the 10 s |
| One node declared down three times | Each was an early verdict by probe, revoked after 30 to 270 ms, at about the time of a burst of steal or of disk pressure. Each cost about 200 promotions and hundreds of log copies |
| Longest waits of 1.8 to 3.4 s at the rack's loss | The figure covers 5 s. Its first second had 1.4 s: the election took 0.18 s and the promotions 0.48 s, but five live nodes were excluded, so their shards had one member, and 2,276 additions took until 0.96 s. The rest was backlog on 11 nodes that had 257 primaries each instead of 187 |

## Design

1. **A share instead of all or nothing.** Each node has a shed level from 0 to 8. Evidence raises it by 2, or to 8 with a verdict. Keeping up lowers it by 1, at an interval that doubles with each increase.
   Leading more primaries is the only test of capacity, since a relieved node always looks fast.
2. **One cost function** (`placement/primary_shares.go`) decides every handoff for slowness and for balance. A shed level adds to a node's count, and a count above the primary limit costs more than any level.
   Down nodes and late nodes therefore draw on one reserve: the third of the nodes that the cluster is sized to lose, plus 15%. A slow primary's shard is never sealed, and shards with an excluded copy are balanced.
3. **Verdicts are for faults.** While an eighth of the nodes shed, a late node sheds before it can get a verdict, verdicts across racks are limited to that eighth, and no slow node is rebuilt.
4. **A link counts only against the end with more late links**, and evidence expires after 400 ms without a late report.
5. **Acknowledgements refute isolation**, and beside a lost rack a single needed node gets the whole failure timeout. That delays the failover of a second failure from about 110 to 600 ms.

## The model

`TestReactionToUnevenCapacityIsStableAndHelps` runs the real leader against 24 queues with drifting steal, and 1,200 shards: 180 s with all nodes, then 100 s without a rack. Cells have three seeds.

| | No reaction | Before | After |
|---|---|---|---|
| Verdicts | 0 | 34, 24, 30 | 11 to 15 |
| Handoffs with all nodes | 0 | 4,770, 4,301, 5,552 | 1,103 to 1,963 |
| Handoffs in the outage | 0 | 1,004, 195, 800 | 308 to 422 |
| Rebuilt copies | 0 | 1,221, 1,184, 849 | 0 |
| Most primaries on a node in the outage (even: 75) | 75 | 130, 90, 126 | 88 |
| Mean write latency with all nodes, ms | 103, 109, 120 | 56, 47, 54 | 54 to 58 |
| The same in the outage | 172, 77, 182 | **294**, 66, **228** | 100, 73, 143 |

The old reaction was worse than none in two outages of three. It was up to 8 ms better with all nodes up, where it excluded more copies. The model has no cost per handoff, no isolation verdict and no log copies,
so it shows the imbalance and the harm, but not the 60 s of backlog. `overload_test.go` covers points 4 and 5.

The changes were measured cumulatively, not each by itself:

| Step | Verdicts with all nodes | Handoffs with all nodes | Rebuilt copies |
|---|---|---|---|
| Shares, the limit, and the attribution of links | 12 to 18 | 2,819 to 3,153 | 0 to 457 |
| A tolerance of a twelfth of the limit; no rebuild while many nodes shed | 14 to 18 | 1,437 to 1,886 | 0 |
| A first relapse gets a verdict; evidence expires | 16 to 22 | 1,368 to 1,987 | 0 |
| Shedding comes first while many nodes shed | 13 to 16 | 1,346 to 1,567 | 0 |
| Steps of 3 s for a node that is as fast as the others | 11 to 15 | 1,103 to 1,963 | 0 |

## Real processes

`benchmarks/uneven-capacity.py` pauses 6 of 12 nodes for a drifting 30 to 60% of the time, at 6,000 requests/s, and kills a rack after 40 s. Both versions ran at about the same time on a busy, shared machine, three times.

| | Before | After |
|---|---|---|
| Verdicts | 6, 5, 5 | 3, 3, 3 |
| Removals, with the lost rack's | 936, 766, 816 | 601, 580, 596 |
| Handoffs, with those of the return | 524, 463, 431 | **642, 677, 646** |
| p99, ms | 57, 71, 58 | 57, 64, 59 |
| Longest wait, ms | 197, 257, 200 | 174, 235, 175 |

No write was lost. The pauses delay a node whatever its load, and no node was saturated, so the old version did not collapse here: these runs show fewer verdicts and no harm, but not the cure.

## Wrong guesses

- **A returning node needs no second verdict.** A real fault that recurred then took over 2 s to exclude. Only a node with two verdicts now sheds first.
- **A node can leave its verdict at level 8.** It then cost as much as a slow node, and took none of that one's primaries. It leaves at 6.
- **Shedding cannot cause a verdict.** A hot shard's nodes shed, had fewer links, and stood out once the load had ended. Evidence now expires.
- **The long interval is harmless.** On real processes the balance returned only 100 s after the steal had ended, so a fast node takes short steps.
- **The limit can be exact.** In an index of 15 shards, a slow node kept a primary because both peers were at the limit. It has one more.

## A stuttering or slow node

The reported quantile rounded its rank down, so of two samples it took the faster one. A pausing node also delays few of its own measurements, which halved its late share.
The rank is now rounded up, and a rule examines the reports about a node alone.

`benchmarks/slow-node-trials.sh` ran at `8e784f25` on one idle 32-core machine, with data in memory, nine nodes and one gateway per cluster, 21 trials per row. The ratio compares the writes' p99 of the fault's
seconds 5 to 7 with that of the 3 s before it. No trial lost a write or got a wrong answer.

| Fault | Requests/s | Named within 3 s | Named after, s | Ratio at most 1.3 | p99 before, ms |
|---|---|---|---|---|---|
| Paused for 40 of every 70 ms | 300 | 21 | 1.0 to 1.6 | 20 | 1.6 to 6 |
| 80 ms late | 300 | 21 | 0.6 to 0.9 | **17**, the others 1.30 to 1.83 | 2 to 7 |
| Paused | 30,000 | 21 | 0.9 to 1.3 | Not valid | 68 to 1,155 |
| 80 ms late | 30,000 | 21 | 0.6 to 0.8 | **8**, the others up to 4.8 | 18 to 95 |

At 300 requests/s, a p99 rests on about eight writes, and no miss exceeded 10 ms. At 30,000, each cluster and its clients had 10 cores, which was too few: the paused series had a backlog before the fault, and the other ran near saturation.
The p99 target is therefore not shown at that rate, and we do not know whether the machine is the only cause.
