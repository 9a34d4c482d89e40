# Failover at 1,000 nodes

## Problem

With 1,000 nodes on 200 machines at 200,000 writes/s, the worst second's p99 of `4e7be89` was 405 ms for a rack that was cut off, 745 ms for a power cut, and 2.3 s with the leader.
The state took 485 ms to reach the nodes, and the last promotions 630 ms more. An idle leader used 0.85 cores. This page covers the time from a verdict on, and the heartbeats.
[leader-faults.md](leader-faults.md) covers the election.

**Reproduction.** `BenchmarkFailoverAtScale` in `tests/operations` runs five controller processes, and 1,000 nodes and 20 gateways as production clients with TLS. They answer seals and send
reports as loaded nodes do. They share one decoding of each delta, and loopback charges nothing per byte, so the benchmark measures the leader and **omits the nodes' costs**.

**Profile** of the leader at `febe028`, on a busy machine:

| Idle, of 840 ms of CPU time per second | ms | After the verdict, in sequence | ms |
|---|---|---|---|
| Reading 10,000 heartbeats and 1,000 disk reports | 320 | Recount and review 6,000 shards; build the entry | 30 |
| The scheduler, mostly waking threads for them | 250 | Commit, apply, encode and summarize 4,000 removals | 35 |
| Writing 5,000 heartbeats | 105 | Recount and review them, twice | 35 |
| The runtime's monitor thread | 80 | Plan repairs; build, commit, apply and encode 2,000 promotions | 45 |
| The rest, mostly scanning all nodes every 10 ms | 85 | A garbage collection in between | 40 |

A status request during the failover held the leader's mutex for another 44 ms, to find the best node for each degraded shard's next copy.

## Roofline

| Step | Lower bound |
|---|---|
| Detection | 100 ms by design: a reply and a ping are overdue after 20 ms each, and a probe after 60 ms |
| Seals | 800 packets out and 800 back |
| Two entries | 190 KB to each follower, two round trips and four fsyncs: about 15 ms |
| Telling the primaries | 800 packets for each entry. A primary needs about 6 records, or 300 bytes |
| Telling everybody | 4.5 KB and 8 ms of CPU time per node: 4 MB, and 40 ms on a machine with five nodes |

On the virtual machines a packet costs the sender 25 to 140 µs, so each wave of 800 takes 20 to 110 ms. A promotion needs three waves in sequence, and a removal one. That gives 175 ms or more for
the last promotion. Ten percent of the requests wait for a promotion and 20% for a removal, so a second's p99 is about a third of the first time plus two thirds of the second, minus 33 ms.
An idle leader needs a read and a write per heartbeat, about 40 µs: 0.4 cores at 100 ms whatever else it saves. So the interval had to grow.

## Changes

- **Previews,** [since removed](#previews-were-removed). A primary gets its own records of a committed failover in one small message, and the delta later. Gateways and nodes with clients get the delta at once, as before.
  The records overlay the node's state without raising its version, so no state machine had to change.
- **Seals with the verdict.** The leader confirms its quorum while the probe is out, and seals before it builds the entry. A session that opens later gets its seals at once instead of after 100 ms.
- **Less work in sequence.** A delta is encoded on another goroutine. A shard is recounted and reviewed once per entry. Repairs are planned after the promotions, and the garbage collector waits for a second.
- **Fewer packets.** A suspicion is repeated after 250 ms instead of 100. Frames that are queued together share a write.
- **Heartbeats** come every 300 ms in four bursts, and carry the disk and latency reports. The leader's heartbeat is the answer, which also carries TCP's acknowledgement. A stalled disk or a stop is still reported within 100 ms.
  The timeouts grow by the added 200 ms, so a node can stall for as long as before. Only a node that no peer waits for is found later.

All but the seals and the work in sequence start at 256 nodes.

## On one machine

Commits `febe028` and `525cfce`, alternating three times on a 32-core EPYC VM, each benchmark on 8 cores. The host was noisy in the second and third rounds. Only the newer benchmark sends latency reports.
Times are milliseconds from the fault.

| | Rack silent, before | After | Rack killed, before | After | With the leader, before | After |
|---|---|---|---|---|---|---|
| First seal | 133, 150, 142 | 130, 143, 132 | 56, 92, 71 | 41, 79, 47 | 514, 601, 592 | 196, 192, 181 |
| Last removal at its primary | 184, 202, 204 | 211, 212, 243 | 150, 231, 122 | 107, 137, 108 | 667, 684, 653 | 230, 232, 241 |
| Last promotion at its primary | 222, 285, 262 | 284, 287, 350 | 150, 240, 177 | 156, 204, 201 | 667, 743, 700 | 281, 314, 313 |
| All gateways | 223, 288, 259 | 283, 281, 331 | 151, 239, 182 | 143, 204, 189 | 665, 743, 703 | 288, 309, 280 |
| All nodes | 226, 288, 262 | 538, 546, 650 | 157, 241, 183 | 392, 464, 438 | 667, 743, 704 | 564, 559, 568 |
| The leader's CPU time until then | 280, 440, 360 | 440, 500, 640 | 230, 410, 290 | 300, 450, 430 | 860, 970, 880 | 670, 590, 690 |
| Its megabytes | 4.5 | 5.0 | 4.1 to 4.6 | 4.6 to 4.8 | 4.3 | 4.8 to 5.2 |

The gain with the leader is mostly that of the standby controllers. Each change by itself, in the same rounds, for a silent rack:

| Variant | Idle leader, cores | First seal after the verdict's entry | Last removal | Last promotion |
|---|---|---|---|---|
| Before | 0.62, 0.80, 0.75 | 0, 12, 4 | 184, 202, 204 | 222, 285, 262 |
| After | 0.23, 0.27, 0.27 | -15, -14, -19 | 211, 212, 243 | 284, 287, 350 |
| Without previews | 0.22, 0.27, 0.27 | -10, -4, -14 | 198, 185, 205 | 247, 237, 239 |
| Without the early confirmation | 0.21, 0.25, 0.26 | 3, 13, 1 | 160, 172, 187 | 220, 240, 242 |
| Heartbeats not aligned | 0.37, failed, 0.46 | -15, failed, -7 | 185, failed, 190 | 252, failed, 242 |
| Ordinary system calls | 0.25, 0.30, 0.30 | -10, -13, -10 | 186, 193, 180 | 245, 274, 239 |
| Collections not postponed | 0.20, 0.27, 0.27 | -11, -17, -13 | 204, 192, 308 | 266, 271, 329 |

The failed run exceeded its 50 s while the host was at its noisiest. Rows that differ only in heartbeats span 239 to 350 ms, so that is the noise, and the "After" row always ran on the slowest 8 cores.

**This benchmark shows no gain for a silent rack, and previews cost it time.** They add 1,400 messages on cores that the followers and all clients share, and what they save is what it omits. They were kept until the
large run, for the 8 ms per node and the 4 MB, which only real nodes pay. Early seals delay the removals' entry by about 10 ms, and gain as much for the promotions.

With 12 real nodes the longest wait did not change: 124 to 134 ms for a silent rack against 129 to 138 in four alternating runs, and 53 to 59 ms for a killed one against 47 to 69 in three.
Three earlier pairs for the silent rack had been slower, at 137 to 147 ms against 131 to 137.

## On 200 machines: the target is missed

Commit `6400b39`, which still had previews, on one cluster: five nodes on each of 200 4-core VMs behind a tunnel, 20,000 shards, five 6-core controllers, TLS, and 48 generators with a gateway each at 200,000 writes/s. Only
`--memory-budget` was set. The nodes' machines were 67% busy. Without a fault the p50 was 11 ms, and the p99 of most seconds 35 to 75 ms. Faults were 13 to 21 s apart and lasted about 3 s.
All 50 million documents were read back, and none was lost, stale or wrong. The idle leader used **0.20 cores** and sent 0.38 MB/s; under load 0.43 cores and 1.3 MB/s, in the run's first seconds.

The phases are milliseconds from the proposal of the first verdict. A dash means that no clean reading exists. CPU time and bytes are the leader's in the 1.25 s around it.

| Fault | Worst second's p99 | Longest wait | Last verdict committed | 99% of promotions committed | Previews of the largest removal, p50 and last | All gateways | CPU, s | MB |
|---|---|---|---|---|---|---|---|---|
| Cut off | **365** | 736 | 46 | 154 | 127, 161 | - | 1.3 | 11 |
| Cut off | **393** | 820 | 34 | 187 | 109, 150 | 377 | 1.2 | 10 |
| Cut off with a follower | **387** | 672 | 55 | 135 | 128, 169 | 193 | 1.2 | 10 |
| Cut off | **436** | 935 | 40 | 120 | None | - | 1.5 | 16 |
| Power cut | **272** | 765 | 174 | 230 | 176, 222 | 440 | 1.2 | 12 |
| Power cut | **397** | 10,480 | 92 | 183 | None | - | 1.6 | 17 |
| Power cut | **363** | 745 | 63 | 139 | 128, 186 | - | 1.5 | 14 |
| With the leader | **1,229** | 1,647 | 334 | 887 | None | - | - | - |
| With the leader | 436 | 951 | 28 | 368 | 128, 150 | - | 1.5 | 11 |
| Cut off, no previews | **440** | 1,157 | 252 | 302 | None | 472 | 1.2 | 13 |
| Cut off, no previews | **274** | 696 | 237 | 357 | None | - | 1.2 | 13 |

The previews' times come from the nodes' clocks, and even a lone preview shows 50 ms after its commit, so they probably include an offset. "All gateways" is for the last entry, which was often a straggler.
`4e7be89` had 405, 745 and 2,326 ms on other machines, so only large differences mean anything.

**Where the time goes.** From the verdict on, a failover now takes 120 to 230 ms, close to the roofline's three waves. The formula above then leaves about 250 ms before the verdict, against 140 on one machine. Two causes share that, and the logs cannot separate them:

- The fault did not reach all machines at once. The verdict followed the start of a partition by 1.0 to 2.8 s, and in one fault the generators' longest waits ranged from 380 to 672 ms. A gateway that has lost the rack waits while the leader still hears it.
- A probe's timeout is twice the recent jitter, and these machines stalled: the longest wait of an ordinary second was 75 to 400 ms. A shorter timeout would be wrong here, since 10 nodes were already evicted for such stalls in the 132 s before the first fault.

**Alternatives.** The last two rows are the same cluster after one request through every node, which makes the leader send all deltas at once. They lie on both sides of the rows with previews, so **this run shows no gain from previews either**.
In about half of the large entries they did not apply, most likely because the entry also added a copy or changed a slow verdict; some always do on noisy machines. The second alternative, sealing after the entry, is in the table above.

**What else happened.**

- In the first loss of the leader, the partition cut the old leader off from a healthy rack while it still reached the followers. It declared that rack down, 300 ms before its successor declared the right one, so two racks failed over.
  That was not changed. A leader with a quorum that hears nothing from a rack cannot tell it from a failed one, and would evict it for its heartbeats anyway. The logs do not say who suspected it.
- In the second, the election took 67 ms and the verdict 22 ms more. The sessions opened 70 to 190 ms after the election for the faster half of the nodes, and the seals waited for them.
- The third missed the leader, and is the row with a follower. Twice, a few seconds after a rack's return, the leader found its round trips slow (20 ms against 3) and handed over. Its own work was the cause, and [now raises that limit](leader-faults.md#a-slow-leader).
- The 10 s wait had two failures. One starved machine of the first power cut had not restarted when the second came, so its nodes' shards had one copy and refused writes. Clients saw 1,154 timeouts, and their retries succeeded.
- The leaders called nodes slow [125 times](#the-slow-verdicts), 13 of them wrongly.

**No timeout before the verdict was found to be needlessly long.** The 300 ms heartbeats do not enter the probe's timeout. A process reports new suspects only every 100 ms at this size, but the first two reports
make the leader probe the whole rack. It skips the nodes that it has heard since, so a fault that spreads is declared in parts: twice in four entries within 250 ms. On one machine the verdict takes 131 to 143 ms.

**Next.** Log the probe's timeout with each verdict, and inject the fault at one instant. Let a new leader seal over the idle connections. [Later runs on a machine that stalled](round-reading-control-plane.md#a-silent-rack-of-1000-nodes) have a new profile and four more alternatives.

## The slow verdicts

Each verdict was compared with its machine's CPU times in the three seconds around it. The median machine was busy for about 3 of its 4 cores.

| Kind | Verdicts | Machines | Evidence | Judgement |
|---|---|---|---|---|
| The host withheld 0.8 to 1.5 cores | 28 | 5 | 34 to 115 ms against about 5, also before the first fault | Right |
| The machine was among the busiest: 3.2 to 3.7 cores, median rank 8 of 200, none below 62 | 84 | 29 | 37 to 163 ms against 5 to 11; 36 with slow syncs. 47 came in the 26 s after the first power cut, which included the second | Right, since writes did wait for them. No machine was at fault: these had no CPU time for a failover's extra work |
| The node's rack had just returned from a partition | 13 | 13 | Mostly 1.7 to 3.1 s, on nearly idle machines | **Wrong** |

The wrong ones measured the partition itself. Its entries were acknowledged afterwards, one connection at a time as each retransmission timeout ended, and the node's share of retransmissions was high. That satisfies the rule for packet loss.
The copies then left the in-sync sets again for about 8 s. `TestRackThatReturnsIsNotSlow` reproduced this only once it had both the staggered connections and the retransmissions.

The leader now ignores a latency that began before a node was readmitted, or within `--failure-timeout` after that. A provisional verdict does not count as an outage, so a node that keeps pausing is still found.
The 5 s of grace that a restart gets were rejected, because a slow node that is evicted now and then would delay writes for that long each time. No kind points to catch-up or to the held reports, whose latencies the nodes measure themselves.

## Previews were removed

They showed no gain on 200 machines, and had cost about 40 ms on one. `4e12cf8` added them, and `c6568ec` removes them with the deferral of deltas. A silent rack in `BenchmarkFailoverAtScale`, alternating on 8 cores:

| ms from the fault | With previews | Without |
|---|---|---|
| Last removal at its primary | 163, 155, 170 | 158, 155, 168 |
| Last promotion at its primary | 208, 208, 212 | 205, 196, 202 |
| All gateways | 205, 206, 213 | 201, 195, 196 |
| All nodes | 478, 473, 508 | 205, 196, 202 |
| The leader's CPU time until then | 350, 370, 420 | 210, 230, 230 |

So these runs show a cost of about 10 ms, not 40. The earlier rounds were noisier.

## Wrong guesses and what was not built

- **That 200 ms heartbeats would do.** They gave 0.45 cores on the busy machine, against 0.71 before. Waking the leader costs more than reading, so alignment matters as much as the interval.
- **That `GOGC=300` would keep collections out.** A failover allocates about as much as the live heap of 50 MB, and both profiled runs still had one.
- **Holding latency reports without their age.** One stall would have arrived as two, 300 ms apart, and counted twice toward a slow verdict. Reports now say how long they waited.
- **Commands by rule**, such as "remove all copies on these nodes", would save about 10 ms of building and decoding. They were not built: each release would have to compute the same result for ever.
- **Previews through the followers** would divide the waves by five, but hashicorp/raft tells a follower of a commit only with its next append.
- 100 real nodes on each 6-core machine never finished creating 20,000 shards. The machines stayed saturated, and nodes were evicted and readmitted until the run was stopped after a minute. With 26 it took 2 s.

## Checks

Half of the simulator's seeds use the longer heartbeats, with messages lost and reordered. The model already lets a copy learn its record before or after a seal, and needed no change.
