# The finished code on 150 machines

[`benchmarks/machines`](machines-driver.md) ran `714f834` on 150 4-core VMs in ten racks, with five controllers, TLS, 20,000 connections and one index of 3,000 shards. Fourteen 8-core generators, each with a gateway,
offered 350,000 writes/s and 70,000 reads/s; the calibration dropped three more. The VMs are behind a tunnel. The hypervisor withheld 0.2 cores from the median node, and about 2 from a few at any time.

## The full run

The fill wrote 120 million documents of 2 KB in 110 s, which left 3.5 GB per node. Partitions closed throughout. 83% of the calibration's and 28% of the first fill's sampled documents expired around the start of the outage.

- All 185.6 million documents that had to remain were read back. None was lost, stale or wrong, and none of 138 million requests failed.
- The lost rack's 900 copies were rebuilt about 7 s after a `--rebuild-delay` of 30 s. The snapshot, at 16 MB/s per node, succeeded for all shards in 108 s, through the outage. The consumer of 256 shards read 3.8 million changes without an error, at most 1,517 behind.
- `verify` found no difference in 8,880 copies, but **failed for 12 shards**, and did not compare 123 copies in all. The others belonged to slow nodes or were moving.
- The driver waited in vain for green under load, because some node was nearly always slow. The cluster was green after the load.

| All clients, ms | Median second's p50, p99 | Worst second's p99 | Longest wait | Last verdict, last promotion, from the fault |
|---|---|---|---|---|
| Steady | 26, 377 | 6,652 | 6,782 | |
| Rack cut off | 24, 67; 28, 379 | 170; 696 | 303; 758 | 150, 172; 119, 132 |
| Power cut | 22, 78; 26, 90 | 926; 512 | 1,013; 750 | About 270, 270; 390, 410. The cut itself took up to 1.1 s |
| With the leader | 24, 1,950; 31, 8,648 | 2,769; 10,289 | 2,841; 10,411 | 121, 150; 147, 177 |
| 80 ms late; 100 disk operations/s | 22, 70; 27, 1,393 | 137; 4,620 | 519; 4,773 | Slow after 0.9 s, both times |
| Outage, backup and rebuild | 27, 11,338 | 16,253 | 16,595 | About 270, 290 |

## Causes

**The seconds of waiting were in the generators' machines, and we had too few of them.** Each sent 30,000 requests/s with 4.6 of its 8 cores: 2.0 in the gateway, 1.3 in the generator, and the rest in the tunnel.
Its 1,429 connections carry that rate only up to a mean latency of 48 ms. A gateway's mean followed the cores withheld from its machine: 12 to 21 ms with none, 41 with 2.4, and 55 with 3.6 or more. Such a generator then fell behind its schedule, one of them by 16 s.
The three generators that never lost more than 1.6 cores had a worst second of 167 to 188 ms in the whole run, and no wait above 420 ms. That choice of three is no result; the second run below has twice the generators.
We had taken 25,000 writes/s per machine from runs with 3 and 20 nodes. With 150 peers a gateway shares almost no packet: it sent 24,000 a second.

**The slow verdicts were right.** There were 117, and we compared each with the CPU time withheld from every machine in that second.

| | Verdicts | Evidence outside syncset |
|---|---|---|
| The 330 s of measured load | 58 | Two were injected. The other 56 named one of the five machines, of 150, that lost the most: 1.6 to 2.7 of 4 cores |
| Calibration, fill and warm-up | 57 | 52 named one of the ten that lost the most. Five had no such evidence; their own log syncs took 137 to 251 ms, against 7 ms for others' replication |
| Read-back | 2 | The first and the second machine |

On average 2.5 nodes were slow, and at most 7, so about 5% of the shards had two in-sync copies, and some shard did in 93% of the seconds. This probably also explains the verdicts of [the rehearsal](machines-driver.md#rehearsals).
Seven machines without a fault were declared down under the measured load, each in a second with 21 to 56 retransmissions, and readmitted at once. So was the one that became 80 ms late: a sudden delay is a silence.

## Fixes

| Finding | Change |
|---|---|
| `verify` restarted a shard after any change of its configuration. One verdict makes four, a move three, and a shard took about 5 s | Only the loss of a compared member restarts it (`7019e6c`) |
| A probation doubled for an hour. Within six minutes one machine's exceeded the rebuild delay, so its data left and came back at 80 MB/s. By extrapolation, an hour would fill all 15 allowed verdicts with recovered nodes, and a slow one would get none | The probation starts again after five minutes in service. At the limit, a node that has kept up for 5 s returns in favor of a new one (`d2b5476`). Both tests fail without it |
| A rack's verdict took 119 to 150 ms, which alone exceeds the target of 100 | If peers miss most of a rack, five or more nodes, and few others, the probe waits 30 ms or once the jitter, instead of 60 ms or twice. Jitter that only that rack has still counts twice, so a wrong verdict is not repeated |

The last one makes a whole rack's silence of 70 ms an eviction, where 100 ms was. [Earlier variants](round-reading-control-plane.md#a-silent-rack-of-1000-nodes) shortened every probe, or ignored the jitter on the evidence of a single suspect.
By itself, in `BenchmarkFailoverAtScale` on a busy machine, it moved the verdict on 100 of 1,000 nodes from 211 and 182 ms to 137 and 133. With the leader it gained nothing: 161 and 166 against 167 and 179.
Two further pairs met a load average above 80, and took 210 to 1,151 ms or timed out. Five minutes of 18 nodes in three racks, with 10 to 30 ms of delay and 1% loss, had no eviction.

Not changed: a gateway could wait longer for a batch when its latency rises. That would relieve only the tunnel, since sending and receiving frames are 18% of the gateway's own profile.

## Profile and roofline

A node used 0.70 cores, and its machine 1.7; it sent 9,000 packets and synced 1,400 times a second. Its event loop was 41% of its profile, receiving frames 18%, the scheduler 15% and the log 12%. System calls were 32% in all. The leader used 0.25 to 0.45 cores.

Replication took 3.6 to 4.7 ms, and at a gateway a write took only 2 ms longer than a read. So most of the p50 lies between the gateway and the primary: two batch intervals of 1.5 ms on average, and the tunnels' queues.
An idle round trip took 2 ms, so the roofline is about 5 ms. [Alternatives](full-scale.md#why-p99-is-73-ms-and-not-25) for the interval and the threads were measured on 30 machines and older code.

## The second run, with the fixes

`357c0ad` ran on other machines, without the fill and the outage, and with 26 generators; the calibration dropped two more. All 51.7 million documents were read back, no request failed, and `verify` had no error and no difference. It omitted the 120 copies of two slow nodes.

From second 73 on, one generator lost about 5 of its 8 cores and fell 37 s behind. Two more lost over 4 at times, and fell up to 0.8 s behind. They were chosen after the run, so the table has all three selections.

| Worst second's p99 (longest wait), ms | All 26 generators | Without the first | Without those three | Last verdict, last promotion |
|---|---|---|---|---|
| Steady, with a median second's p50 and p99 of **16 and 56** | 121 (281) | 121 (281) | 122 (281) | |
| Rack cut off | **156** (224) | 157 (224) | **159** (224) | 84, 96 |
| Power cut | **137** (245) | 138 (245) | **140** (245) | About 350, 370, in a cut that took 0.8 s |
| With the leader | 2,621 (3,070) | 160 (**328**) | 163 (**328**) | 154, 188 |
| 80 ms late, from its third second on | 7,930 (8,368) | 184 (331) | 56 (118) | Slow after 1 s |
| Rack cut off | 25,821 (26,221) | 383 (450) | **118** (256) | 131, 140 |
| Power cut | 36,962 (37,205) | 383 (453) | **109** (216) | About 310, 320, likewise |
| With the leader | 37,487 (37,489) | 709 (790) | 148 (277) | 129, 155 |

The targets are 14 and 45 ms when steady; 100, 100 and 200 ms for the three faults; and a longest wait of 300 ms. The first cut's own second had 95 ms, and the 156 came two seconds later.
`4e7be89` had 17 and 63; 90, 150 and 305; and 291, 526 and 524, in single runs on other machines. Each of the 13 other slow verdicts named one of the three machines that lost the most CPU time.

## Twenty machines

`357c0ad` then ran on twenty 8-core nodes in ten racks, with 450 copies each, at the same 350,000 writes/s from 22 generators. All 105 million documents were read back, and `verify` compared all 9,003 copies. This is one run.

| All clients | p50, p99 | Worst second's p99 | Longest wait | Lowest second |
|---|---|---|---|---|
| Five minutes | 20, 67 | 1,425 | 1,511 | 98% |
| The same without one generator that lost up to 4.8 cores | 20, 45 | 467 | 933 | 98% |
| Rack cut off | 21, 53 | 96 | 203 | 99% |
| Power cut | 21, 96 | 285 | 402 | 100% |
| A second rack and the leader, 20 s after the power cut | 38, **2,310** | **4,620** | **5,990** | **43%** |

A node used 1.5 cores and its machine 2.6, with 560 syncs and 11,000 packets a second. One node of the rack that was cut off was already slow, which made that fault easier.
Eight of nine slow verdicts named a machine that had just lost 2.4 to 4.9 cores, and the ninth a node whose syncs took 1.2 s after its restart.

**The last row is two racks down.** The first rack's nodes took 13 and 18 s to start, so shards with a copy in both had one left and refused writes. 1,789 requests timed out, and their retries succeeded.
A start read each copy's unflushed records in turn, from a cold disk. In a profile, 61% of its CPU time was those system calls. It now reads 16 copies at once (`35c1d4e`).

| Seconds to start, with 450 copies and an empty page cache | Before | After |
|---|---|---|
| One machine, the same directory, alternating | 6.4, 7.3, 7.3 | 2.0, 2.2, 2.8 |
| After a power cut at 17,500 writes/s per node: of these twenty; of four other machines | 13, 18 | 4.4 |

On the four machines all copies were in sync 4.3 s later, and the worst second's p99 was 147 ms after the power cut, and 385 ms before it. The budget did not allow twenty again.

**Left.** Both restarted nodes of the twenty reported a stalled disk within 3 s of joining, and were down again for under a second. That report also covers a blocked event loop, so we suspect the catch-up. It did not recur on the four machines.
Applying the recovered entries still takes one thread.
