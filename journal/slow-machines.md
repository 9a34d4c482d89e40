# Slow machines

A write waits for all three copies, so one slow machine set every client's p99 for as long as it stayed slow. The only defence was a fixed limit of 50 ms per sync,
which missed a disk at 49 ms and every network fault. [Failure detection](../docs/failure-detection.md#slow-nodes) describes today's behaviour, and
[a review](review-of-slow-machines.md) lists more limits. [The second round](#the-second-round) and [its repetition on 20 machines](#twenty-machines-again) have the latest figures.

## Design

- **Evidence.** A primary times each batch from its sending to its acknowledgement, and a node times its own syncs. Every 200 ms it reports the p90 per peer. A median would miss a
  machine that pauses for part of the time. The leader compares, and not the primary, because only the leader can tell a slow observer from slow peers.
- **Baseline.** It is the median, over observers, of the lower quartile of their links. Our first choice, the lower quartile of all links, missed a slow rack of three in the simulator.
- **Four rules**, in `detector/outliers.go`: a severe delay in 3 reports, a steady one in 6, an intermittent one in 16, and three separate stalls in 5 s. Each needs four times the
  late share of the rest of the cluster. A node with 1.5 times the median load is exempt.
- **No new way out of the in-sync set.** `Node.Slowness` is advice. The leader removes a copy with the existing command, and both it and the primary ask `State.IsCopyExcluded`, so they cannot disagree.
  The leader lists the shards that must keep the copy, because only it knows about a planned stop or a lack of room.
- **One departure from the design:** a slow node also returns when no write has been late for its probation because there were none. An idle shard would otherwise lack a copy for no gain.

## Wrong guesses

| We assumed | What happened | Change |
|---|---|---|
| 5% packet loss makes many reports late | Only 4 to 7% were late, one link at a time, each by a retransmission timeout of 200 ms. There was no verdict, and the p99 was 6.6x | The stall rule |
| Old reports can be judged by the current limit | When an overload ended, the baseline fell and the old reports looked late | Both limits apply |
| All of a node's links count | The stale links of a node that had lost its primaries diluted the evidence. An 80 ms node got primaries back, and a second reached 383 ms | Links expire per rule, and a late node stays in its backoff |
| A drain needs only enough other members | The slow copy left again before the draining one was dropped, and the drain never ended | A shard with a draining member spares no copy |
| A slow node need not witness an isolation | A cut-off primary of three nodes kept its shards (simulator) | It counts |
| The silence after a healed partition is on the data connections | Those already reset after 3 s. It was the leader's session: see below | |

**The connection that has backed off.** Two partitions on six machines did not show it; one of 28 s on 20 did. The leader's retransmission reached a node first, so the node
stopped searching, while its own heartbeats waited 27 s more. A session that was silent for 3 s is now always replaced. `TestNodeReplacesConnectionThatRecoversInOneDirection` fails without the
change. [It has since run](#the-second-round) on separate machines.

## Method

Three clusters of six 4-core virtual machines in three racks, and one of 20 in ten racks, ran at the same time on their own machines. Each had 20 shards per node, TLS, three controllers,
and `syncset bench --workload peak` at 3,750 writes/s per node through one gateway per generator. The controllers also logged each latency report. The machines were about 80% busy, their
network is a tunnel, and their speeds vary. "Steady" is the median p99 of the seconds without a fault. No answer was wrong. Both series of 30 s faults and the runs at `efde6b2` read every write back, and lost none; the other runs skipped that.

## One slow machine, for 30 s

At `5638f08`. A cell has the three small clusters, then the large one. Their steady p99 was 26, 30, 45; 44 ms. **Bold** misses the target.

| Fault | p99 of seconds 3 to 30, times steady (1.3) | Longest wait, ms (1,000) | The 14 s after it (1.5) | Verdict after, s |
|---|---|---|---|---|
| 30 ms late | **1.68**, 0.93, 1.04; **1.62** | 143, 156, 142; 415 | 1.29, 0.88, 0.99; 1.35 | 1.0 to 1.1 |
| 80 ms | 1.06, 0.92, 0.99; **1.38** | 177, 264, 247; 387 | 1.11, 1.07, 1.06; 1.22 | 0.7 to 0.8 |
| 250 ms | 1.21, 1.11, 1.01; 1.15 | 188, 180, 191; 241 | 1.21, 1.20, **1.56**; 1.29 | 1.6 to 1.9 |
| 5% loss | 1.00, 1.25, 0.91; 1.24 | 315, 322, 259; 385 | 1.01, 1.22, 0.96; 0.97 | 1.8 to 2.7 |
| 20% loss | 0.97, 1.05, 0.94; 1.05 | 647, 999, 881; 385 | 1.05, 0.94, 1.04; 0.87 | 0.8 to 2.1 |
| 30 Mbit/s | 0.98, **1.46**, 1.21; 1.04 | 663, 662, 786; 314 | 0.99, **1.60**, 1.21; 1.08 | 0.8 to 0.9 |
| 100 disk operations/s | **1.42**, **1.53**, 1.11; 0.90 | 241, 203, 140; 212 | 1.08, 1.35, 1.02; 1.02 | 0.6 to 0.7 |
| 4 MiB/s of disk | 0.98, 1.16, 1.24; 1.12 | 531, 427, 393; 269 | 0.90, 1.19, 1.17; 1.03 | 0.7 to 0.8 |
| 500 disk operations/s | 0.93, 1.24, 1.01; 1.04 | 122, 207, 144; 139 | 0.83, 0.99, 0.92; 0.96 | 0.7 |
| Paused for 40 of every 70 ms | 1.30, 1.18, 1.25; 0.83 | 87, 119, 152; 148 | 0.82, 1.17, 1.03; 0.85 | 1.8 to 2.8 |
| A rack 30 ms late | 1.00, 0.91, 1.00; **1.47** | 170, 187, 168; 296 | 1.17, 0.66, 0.94; 1.16 | 1.0 to 1.1 |

The 500 operations stand in for syncs of 49 ms; they gave a p90 of 72 to 85 ms with queueing. Exactly 49 ms ran only in the simulator. No faulty node changed its state more than four
times. At 80 and 250 ms it is usually declared down for a moment first. In the first cluster, the node behind the 30 Mbit/s link returned only after the 14 s.

An earlier series, with a severe limit twice as high and four stalls, was worse. Nine of 44 cells exceeded 1.3x, up to 1.91x. Two requests waited 1.04 s behind the 30 Mbit/s link, two nodes changed
state six times, and three returns exceeded 1.5x, up to 2.04x.

### The seven misses

Two have a known cause. In the first cluster, another rack's node was still excluded when the 30 ms and the disk fault began. A shard spares only one copy, and the first verdict keeps it,
even if the second node is slower. In the other five the verdict came within 1.1 s, and we found no cause beyond the machines' noise.

- **Roofline.** Once no write waits for the node, the floor is the cluster without a fault, with a fifth more primaries on each of five nodes. Twenty fault-free windows of 28 s on 20 machines had
  0.97 to 1.51 times the steady p99, and three exceeded 1.3. That is the misses' rate, though not their height. A fault-free window in the final series had 1.86.
- **Profile**, of a healthy node beside a slow one: 0.86 cores, with 27% in system calls and 7% in futexes. Timing the batches takes 0.3%.
- **Alternatives.** The first series' reports were replayed through the detector. These are seconds until the verdict, and no variant blamed a further node:

| Variant | 30 Mbit/s | 5% loss | |
|---|---|---|---|
| First series | 1.2, 0.8, 0.8; 1.1 | 6.2, 5.3, 3.2; 2.2 | |
| Severe at twice the limit, not four times | 0.7, 0.7, 0.6; 0.9 | The same | Adopted |
| Three stalls, not four | 1.1, 0.8, 0.8; 0.9 | 5.3, 3.2, 2.6; 1.8 | Adopted |
| Severe after two reports | 0.8, 0.7, 0.6; 0.8 | The same | Up to 0.5 s later for disks |
| Severe at a share of 0.6 | 0.9, 0.8, 0.7; 0.9 | The same | Gains less, and two pauses could satisfy it |

Only the two adopted variants ran on machines, and only together. None of them addresses the five unexplained cells.

## A rack fails beside a slow machine

At `efde6b2`, another rack was cut off 8 s after the slowdown. The target is 500 ms if the slow copies have kept up.

| The slow machine | Longest wait, ms |
|---|---|
| 30 ms late | 299, 362, 349; 281 |
| 80 ms late | **580, 678, 586**; 460 |
| 100 disk operations/s | 481, 290, 379; 316 |
| 30 Mbit/s, which cannot carry its writes | 6,889, 6,438, 8,648; 9,275, about as long as the two faults overlapped |

Earlier runs gave 317 and 473 ms, 432 ms, 832 ms and 4.6 s. In all but the first, a second node was slow or had lost its copies.
A rack alone costs about 220 ms. A new primary must then probe the slow copy, send it the missing entries and wait for the write, and each step crosses the slow link. So we estimate the floor at 80 ms
as 460 ms. This miss has no profile and no measured alternative. Skipping the probe of a copy that was following is the first thing to try.

## Wrong verdicts

At `efde6b2`, on each of the three small clusters, these led to no verdict in 15 to 20 s beside the usual load: a hot key at about 30,000 requests/s, uploads at about 70,000 to 150,000 scans/s, 15 ms of delay on every
machine, and an overload with waits of 3 to 8 s. One gateway with 80 ms of delay and 5% loss ran once, earlier; only a machine that was slow anyway was blamed.

**Ten minutes on 20 ordinary machines**, just before `5140eaa`, gave one verdict: replication with 5 peers took 25.3 ms, against 4.5. The node handed off its primaries and returned after 5 s. No shard had fewer than three
in-sync copies at any time.

**One verdict was wrong.** With 2% loss on every link of six nodes, one node had most of the stalls for several seconds by chance, and was excluded for 24 s. Counting its own rack in the comparison only
delayed that by 2 s in a replay. [The rule has since been replaced](slow-node-evidence.md).

Machines without an injected fault were also declared slow during the fault runs, about a dozen times at 21 to 36 ms against 3 to 8. Five of those followed rack failures on 20 machines, so catch-up may have caused them.
One virtual machine was really slow for many minutes: it answered in 15 to 60 ms at a quarter of the others' load. It got repeated verdicts, and its copies were rebuilt elsewhere.

## Against `4e7be89`

Two small clusters alternated between the releases, three times each, just before `5140eaa`. The new one includes other changes. These runs did not read their writes back.

| ms | `4e7be89` | New |
|---|---|---|
| Steady p99 | 26, 24, 33; 37, 38, 56 | 23, 29, 21; 41, 35, 31 |
| Rack cut off: worst second's p99 | 182, 155, 162; 156, 176, 179 | 163, 168, 142; 139, 182, 180 |
| Its longest wait | 255, 237, 212; 204, 238, 257 | 220, 219, 184; 178, 241, 231 |
| Rack killed: worst second's p99 | 122, 133, 111; 134, 193, 211 | 100, 289, 111; 116, 114, 132 |
| Its longest wait | 164, 194, 150; 207, 246, 317 | 133, 341, 151; 150, 179, 172 |

The medians are no worse. The one run with 341 ms was not explained.

## The second round

[The evidence](slow-node-evidence.md) became stricter, and these changed. Each has a deterministic test that failed before.

| Problem | Change |
|---|---|
| A copy that could not keep up was never added back | Its primary commits one entry for every two that the copy acknowledges, until it has caught up. Holding all commits instead would stop the shard for its whole backlog. The first version committed half of an atomic group, which a simulator seed found |
| A node whose copies were rebuilt returned untested | It keeps following as an extra copy |
| The first verdict kept the spared copy | The shard swaps if the second node is twice as slow, or the first has recovered |
| A rack failure crossed the slow link three times | A new primary streams to the slow copy without a probe, and admits writes during the addition |
| A request waited 990 ms behind 30 Mbit/s, because the first evidence allowed only a handoff | A severe delay excludes the copies at once |
| When a rack returned beside that link, two healthy primaries lost their roles | A request to remove a copy no longer shows that its primary is isolated once the copy's node has been down |

The last two came after the runs at `4a0d606`. The first three ran only in the simulator, where 10,000 seeds with slow nodes passed.

### One slow machine

A cell has two clusters of six 4-core machines with the detector of `4a0d606`, one of six 3-core machines at `f7fad1d`, and then 20 3-core machines at `4a0d606`. Their steady p99 was 31, 33, 20; 181 ms.
The period after a fault is 10 to 14 s long. These runs have limits:

- **On 20 machines, four of the ten generators were saturated**, and sent up to 400 ms late. The figure in brackets counts only the other six, whose steady p99 was 69 ms.
- The third cluster counts one of its three generators, because we stopped the others during their read-back. Its faults began 1.5 s after their schedule, judging by the verdicts, and the periods are shifted by that.
  Only that generator read its writes back, and lost none.

| Fault | p99 of seconds 3 to 30, times steady (1.3) | Longest wait, ms (1,000) | After it (1.5) | Verdict after, s |
|---|---|---|---|---|
| 30 ms late | 0.81, 1.15, **1.50**; **1.43** (**1.49**) | 156, 203, 148; 472 | 0.96, 0.97, 1.39; **1.93** (1.06) | 0.9 to 1.1 |
| 80 ms | 0.97, 1.30, **1.74**; 1.14 (1.03) | 323, 182, 178; 372 | 0.96, 1.34, **1.54**; **2.11** (1.25) | 0.7 to 0.8 |
| 250 ms | 0.80, 1.07, 1.09; 1.16 (1.11) | 196, 243, 163; 426 | 1.00, 0.94, 1.04; 0.77 (1.06) | 2.2 to 3.7 |
| 5% loss | 1.04, 1.08, 1.05; 0.88 (1.07) | 252, 424, 235; 353 | 0.95, 0.97, 1.00; 1.32 (1.00) | 1.3 to 3.0 |
| 20% loss | 0.95, 0.85, 0.95; 0.86 (0.98) | 557, 819, 225; 439 | 1.24, 1.04, 0.87; 1.06 (**1.51**) | 0.9 to 1.1 |
| 30 Mbit/s | 1.12, 0.79, 1.27; **1.38** (1.19) | 990, 575, 635; 735 | **1.55**, 1.06, **2.65**; 1.40 (**1.65**) | 0.7 to 1.3 |
| 100 disk operations/s | 1.10, 1.04, 1.20; **2.08** (0.98) | 163, 139, 218; 546 | 1.22, 1.18, 0.89; 0.94 (0.83) | 0.7 to 0.9 |
| 4 MiB/s of disk | 1.01, 1.05, 0.95; **2.46** (1.00) | 129, 133, 224; 705 | 0.95, 1.04, 0.89; **3.14** (1.43) | 0.6 to 0.8 |
| 500 disk operations/s | 1.06, 1.03, 1.10; **2.38** (1.17) | 133, 129, 114; 607 | 1.15, 0.98, 1.20; **2.03** (**1.63**) | 0.9 to 1.0 |
| Paused for 40 of every 70 ms | 1.17, 1.11, **1.83**; 1.27 (0.86) | 112, 96, 73; 366 | 1.08, 0.90, 0.87; 1.09 (**2.04**) | 2.0 to 3.1 |
| A rack 30 ms late | 0.88, 0.86, 1.11; 1.03 (1.14) | 155, 153, 146; 412 | 0.97, 0.97, 0.86; 1.24 (1.28) | 0.9 to 1.2 |

No node changed its state more than four times, and no other node was called slow. At 250 ms the copies are out of the in-sync sets from 0.2 s on, so the late verdict delays no write.

- **Causes.** The pauses miss because their verdict took 3.1 s, and the higher limit probably adds to that. In the third cluster the p99 fell from about 30 to 16 ms during the run, and its other two misses are its first two faults.
  After 30 Mbit/s, the node reads 30 s of log from its peers. On 20 machines we cannot separate the product from the generators.
- **Roofline.** It is the same cluster without a fault. Of 21 fault-free periods of 28 s on the 20 machines, the six good generators had 0.88 to 1.57 times the steady p99, with three above 1.3. All ten had 0.61 to 12.
- **Profile**, during the catch-up after 30 Mbit/s. A peer used 0.87 cores, with 25% in system calls and 6% in reading its log. The returning node used 0.32 cores. So neither lacks CPU time in syncset itself.
- **Alternatives** for that return, each run twice on the third cluster, with 10 s after the fault. Neither is adopted: two runs do not separate them from the default's 1.06 to 2.65, and a lower rate slows every rebuild.
  [Alternatives for the other misses](#alternatives-on-one-machine) ran later.

| Variant | After the fault, the same generator | All three | Longest wait, ms |
|---|---|---|---|
| Default | **2.65** | | 635 |
| `--recovery-rate 20MiB`, not 100 | 1.31, 1.15 | 1.14, 1.25 | 747, 410 |
| Appends and log reads of 128 KiB, not 1 MiB | 1.05, 1.24 | 1.37, **2.28** | 660, 681 |

### Twenty machines, again

At `43cd49a`, 20 nodes of 4 cores ran the same faults, 42 s apart and each on another node. The ten generators had 6 cores, not 3, and sent at most 2.7 ms late at the p99. The steady p99 was 30 ms.
No request failed and no answer was wrong, but the writes were not read back. The nodes are larger too, so this run cannot tell the changes in the code from those in the machines.

| Fault | p99 of seconds 3 to 30, times steady (1.3) | Longest wait, ms (1,000) | The 12 s after it (1.5) | Verdict after, s |
|---|---|---|---|---|
| 30 ms late | 1.20 | 136 | 0.94 | 1.0 |
| 80 ms | 1.05 | 167 | 1.15 | 0.8 |
| 250 ms | 1.12 | 323 | 1.21 | 1.9 |
| 5% loss | 1.18 | 304 | 0.96 | 1.0 |
| 20% loss | 0.91 | 631 | 0.82 | 1.6 |
| 30 Mbit/s | 1.03 | 328 | 1.03 | 0.9 |
| 100 disk operations/s | 0.92 | 161 | 1.15 | 0.6 |
| 4 MiB/s of disk | 1.08 | 248 | 0.95 | 0.9 |
| 500 disk operations/s | 1.22 | 123 | 1.00 | 0.6 |
| Paused for 40 of every 70 ms | 0.98 | 79 | 0.95 | 1.3 |
| A rack 30 ms late | 1.02 | 165 | 1.15 | 0.9 |

No fault changed its node's state more than four times. Two further verdicts had no injected fault, and we judge both as right:

- One node's links took 81 ms against 3.9, while it retransmitted about 20 segments a second instead of one. The clients' p99 was 141 and 106 ms in those two seconds. It returned after 5 s.
- The other took 37 ms against 5.5, while its host withheld up to 2.2 of its 4 cores. It returned after 33 s, one second before it got the 30 Mbit/s link. **So that fault was milder than intended: its node had no primaries.**

### Alternatives on one machine

The six-machine misses remain: two delays, the pauses, and the return after the slow link. To compare alternatives, six nodes ran `dbaa3a9` in network namespaces on 8 cores, at a third of the load, with a link of 10 Mbit/s.
The three variants ran at the same time, three times. Other work kept the machine busy, so the steady p99 was 12 to 66 ms, and single fault-free seconds had 3 to 216 ms. A first round at the full load saturated the cores.

- **Profile of the pauses.** The p99 is high only until the copies leave: 53 to 117 ms in each of the first four seconds, against 23 to 32 ms in the next. The leader's log has the verdict at 2.8 s, and the exclusion follows the handoff period of 0.5 s.
  That puts 1.3 s of the measured 28, or 5% of the requests, behind the paused node, which is enough to set their p99. A healthy node on 20 machines used 0.6 cores in its CPU profile, with 36% in system calls and 12% in futexes.
- **Profile of the return.** In the six seconds after the slow link, the returning node used 0.23 cores and a peer 0.35, of which 1% read its log. On 20 machines the node received its backlog of 85 MB within one second, and the p99 of that second was 41 ms.
- **Roofline.** The ratio reaches the fault-free one if at most 1% of those requests wait, so the copies must leave within 2.3 s. The fault-free seconds before the first fault on 20 machines had 0.6 to 1.7 times the steady p99.

| Variant | Pauses: verdict after, s | Pauses: p99, times steady | Slow link: p99 | The 14 s after it |
|---|---|---|---|---|
| Default | 2.8, 2.9, 2.8 | **1.55, 1.73, 1.73** | **2.00, 4.33, 1.48** | **3.53, 7.48**, 0.97 |
| The intermittent rule after 8 reports, not 16; `--recovery-rate 20MiB` | 1.5, 1.7, 1.6 | **1.94, 2.29, 2.44** | **2.03**, 0.65, 0.68 | **2.09, 1.79, 1.67** |
| Every verdict excludes the copies at once; appends of 128 KiB | 3.0, 2.7, 2.9 | **1.66**, 0.87, **1.47** | **1.80**, 0.97, 1.19 | **2.26, 6.36**, 0.98 |

Neither is adopted. The machine's noise exceeds the differences between the ratios, so only the verdict times are reliable. The shorter rule gains 1.2 s, but halves the evidence against a wrong verdict, and its third second still had
41 to 51 ms. Excluding at once gains half a second, but costs a copy where a handoff would do. The two were not measured together, and this kernel cannot delay packets, so neither ran against the delays. [Later runs](round-reading-control-plane.md#a-node-that-sends-late) cover those.

### A rack fails beside a slow machine, again

Three clusters of six ran just before `acb226a`, and lost no write. Another rack was cut off for 4 s, 7 s after the slowdown. This was not repeated on 20 machines.

| The slow machine | Longest wait, ms | Before |
|---|---|---|
| 30 ms late | 216, 265, 237 | 299, 362, 349 |
| 80 ms late | 395, 487, 433 | **580, 678, 586** |
| 100 disk operations/s | 359, 400, 328 | 481, 290, 379 |
| 30 Mbit/s, which cannot carry its writes | 3,897, 6,500, 6,248; 36 requests failed in the second | 6,889, 6,438, 8,648, with a longer partition |

The earlier leader's log was the profile for 80 ms: 210 to 260 ms for the verdict, 20 for the promotions, 160 to 180 for the probe and the missing entries, and then a client's retry and 80 ms for its write. The floor is
the verdict, the promotions and one crossing. In the simulator, a crash beside that node cost 274 ms before and under 160 now. The two changes were not measured apart.

After a partition of 28 s the rack was up within 2.4 s, `status` called no node silent, and the one cluster that we timed was green after 9 s. Data connections need no change: they are reset after 3 s without an acknowledgement, and when the peer's liveness changes.

### Against `4e7be89`, again

The three clusters alternated between the releases twice. The last round's kill came after its load.

| ms | `4e7be89` | `4a0d606`'s detector |
|---|---|---|
| Steady p99 | 43, 29; 44, 39; 66, 69 | 27, 25; 35, 37; 64, 40 |
| Rack cut off: worst second's p99 | 217, 164; 131, 153; 196, 150 | 187, 185; 171, 164; 201, 184 |
| Its longest wait | 271, 271; 195, 202; 296, 196 | 260, 235; 228, 247; 285, 277 |
| Rack killed: worst second's p99 | 322, 120; 82; 127, 93 | 182; 92, 93; 111 |
| Its longest wait | 406, 184; 150; 220, 170 | 240; 139, 187; 182 |

For a rack that is cut off, the new medians are higher here: 185 against 159, and 254 against 236. With the first six pairs they are 176 against 163, and 233 against 238. The releases' ranges overlap widely. [Later runs](round-reading-control-plane.md#a-rack-of-six-nodes-against-4e7be89) have the phases and two alternatives.

## Tests

| Subject | Test |
|---|---|
| Verdicts, returns, drains, stops, rebuilds, a rack failure, the upgrade | `tests/simulation/slow_nodes_test.go` |
| Safety under real and forged verdicts | Every seventh seed of the simulator, and three mutations |
| Real processes | `syncset scenario slow-node` and `slow-disk`, and the `slow-node` fault of `syncset chaos` |
| `status`, the metric and the alert; the page was checked once in Chromium | `TestStatusNamesASlowNodeAndTheEvidence`, `TestMetricsHaveObservedValues`, `alerts_test.yaml` |

## Not measured

- Anything that happens after `--rebuild-delay`, on separate machines.
- More than 20 machines, or nodes with much data. At 1,000 nodes the leader would receive 5,000 reports a second. Comparing them took 2 ms per 100 ms in a benchmark, and 9 ms when every link was lossy.
- The old release under these faults, side by side. Its figures in the design come from other machines.
- The comparison with `4e7be89` on 20 machines, clients that connect directly, and a slow controller.
