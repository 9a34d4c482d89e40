# Slow machines

A write waits for all three copies, so one slow machine set every client's p99 for as long as it stayed slow. The only defence was a fixed limit of 50 ms per sync,
which missed a disk at 49 ms and every network fault. [Failure detection](../docs/failure-detection.md#slow-nodes) describes today's behaviour, and
[a review](tests/review-of-slow-machines.md) lists more limits.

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
change. The fix has not run on separate machines.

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
delayed that by 2 s in a replay. A longer memory of other nodes' stalls might prevent it, and is not built. The rule has since become more sensitive.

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

## Tests

| Subject | Test |
|---|---|
| Verdicts, returns, drains, stops, rebuilds, a rack failure, the upgrade | `tests/simulation/slow_nodes_test.go` |
| Safety under real and forged verdicts | Every seventh seed of the simulator, and three mutations |
| Real processes | `syncset scenario slow-node` and `slow-disk`, and the `slow-node` fault of `syncset chaos` |
| `status`, the metric and the alert | `TestStatusNamesASlowNodeAndTheEvidence`, `TestMetricsHaveObservedValues`, `alerts_test.yaml` |

## Not measured

- The two fixes of the review and the replaced connection, on separate machines.
- More than 20 machines, or nodes with much data. At 1,000 nodes the leader would receive 5,000 reports a second. Comparing them took 2 ms per 100 ms in a benchmark, and 9 ms when every link was lossy.
- The old release under these faults, side by side. Its figures in the design come from other machines.
- The comparison with `4e7be89` on 20 machines, clients that connect directly, a slow controller, and the status page in a browser with a slow node.
