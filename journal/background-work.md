# Background work and the bulk window

On `4e7be89` a rewrite, rebuild or snapshot raised the p99 two to four times, and uploads were throttled for a gain that no client notices.
This continues [background-load.md](background-load.md). The targets are a p99 within 1.5x at 80% of the earlier speed, and for uploads 2x or 20 ms more at the speed of `c95852f`.

## State

| Target | Result |
|---|---|
| Rewrite, snapshot, restore and rebuild on spare cores, tmpfs | Met in three runs |
| The same on shared cores | Rewrite and snapshot met. **Restore (1.55) and rebuild (1.56) missed in one run of three each** |
| Their speed | Met: 92% or more |
| Four nodes on one disk: snapshot and rebuild | Met in six runs |
| There, a rewrite and a restore | **Missed**: 1.33 to 2.59, and 2.61 to 2.93. At the rate that one node puts on its disk, a restore has 1.13 to 1.37 |
| Uploads | See [depot-uploads.md](depot-uploads.md), which supersedes the figures below |

Not measured usefully: separate machines, TLS and S3 ([one attempt](#on-a-disk)). Not measured at all: small documents in the large copies, many large copies per node, a rebuild after a real failure
(the scenario adds a replica), the effect of priorities on real processes, and the `backlog` scenario. The code grew by about 400 lines; it was meant not to grow.
The log's zeroing and segment deletion, the deletions of a repository and the throttle of log replay do not use `background`.

## Design

Every flush, merge, transfer, checksum scan, scrub and table deletion is a `background.Job`. A step pays the rate limit, calls `sched_yield`, and renews the job's slot once per millisecond.

- **Yields have a budget**: half of a job's time, or a quarter for an urgent one. On a saturated machine each yield costs a time slice, which would otherwise starve the job.
- **A slot is a lease of 2 ms.** A job holds it across its I/O, so a hung disk or peer must not keep it. There is one slot per two cores.
- **Priorities are deadlines.** Urgent jobs overtake a normal one for 16 ms and a scrub for 64 ms, so none starves. Flushes, lagging merges and the rebuild of a shard that refuses writes are urgent.
- **A deletion unlinks first**, and then truncates the open file by 4 MiB at a time. Truncating first would destroy a hard link's data, and leave a short table after a crash.

`internal/background/job_test.go` checks each of these on a simulated clock. `TestBackgroundWorkFinishesBesideLiveLoad` runs all phases on real processes.

## Method

One otherwise idle 32-core virtual machine ran several clusters side by side on their own cores, with all files on tmpfs. No run lost a write or gave a wrong answer.

```sh
taskset -c 4-5 syncset scenario background-work --cpus 0-3 --baseline 6s --node-flag=--memory-budget=1GiB --data-dir /dev/shm/run   # spare cores: 8 instead of 4
taskset -c 6-9 syncset scenario uploads --cpus 0-5 --baseline 2s --warm-up 2s --data-dir /dev/shm/run   # also with --shards 3, and mixed-uploads
```

`--executable` selects the version. Two series were discarded. In the first, the machine's memory had never been touched, and page faults in the hypervisor gave ratios up to 10 in every
variant; fill and empty `/dev/shm` first. The other had 11 to 28% of steal time, and only its profiles are used.

## Background work

Four nodes, one shard of 2 GiB per copy in documents of 16 KiB, and 8,400 requests/s, so each copy takes the 7,000 writes/s of a node at the peak. Cells are the writes' p99 as a multiple of idle.

| | Idle p99, ms | Rewrite | Snapshot | Restore | Deletion | Rebuild |
|---|---|---|---|---|---|---|
| `7962ee9`, 4 cores | 2.8, 2.9, 3.0 | 1.20, 1.44, 1.24 | 1.05, 1.07, 1.03 | **1.55**, 1.31, 1.47 | 1.18, 1.18, 1.13 | 1.43, 1.24, **1.56** |
| `4e7be89`, 4 cores | 6.6, 5.5, 5.9 | 1.47, 1.44, 1.59 | 0.97, 1.13, 1.15 | 1.13, 1.36, 1.32 | 1.37, 1.68, 1.64 | 1.00, 1.03, 1.11 |
| `7962ee9`, 8 cores | 3.1, 2.9, 3.1 | 1.04, 1.05, 1.04 | 0.94, 1.01, 0.93 | 1.02, 1.02, 0.98 | 1.08, 1.16, 1.04 | 1.05, 1.20, 1.33 |
| `4e7be89`, 8 cores | 6.0, 6.2, 6.0 | 1.39, 1.29, 1.45 | 1.10, 1.05, 1.57 | 0.83, 0.84, 0.87 | 1.02, 1.20, 0.99 | 1.16, 1.25, 1.32 |
| Seconds, `7962ee9` | | 24.2 to 24.4 | 17.1 to 17.5 | 16.5 to 16.6 | | 27.3 to 27.7 |
| Seconds, `4e7be89` | | 40.3 to 51.3 | 16.1 to 16.4 | 16.1 to 16.3 | | 28.9 to 29.7 |
| `e8b4a06`, 8 cores, **on the disk**, 1 GiB, one run | 3.0 | 1.08 | **3.83** | 1.09 | 1.59 | 1.32 |

This scenario does not reproduce the ratios of 2 to 4 on `4e7be89`, whose doubled idle p99 hides them. In milliseconds every phase on tmpfs is faster now, but mostly because of that idle p99, which
other changes lowered. The rewrite's speed is probably owed to partitions that close by size and merge in parallel. So only the next table shows what this change gains.

Each part by itself, at `d319fb8` on 4 cores with 1 GiB, two runs each:

| Variant | Rewrite | Snapshot | Restore | Deletion | Rebuild |
|---|---|---|---|---|---|
| All | 1.37, 1.31 | 1.39, 1.64 | 1.29, 1.49 | 1.15, 1.16 | 2.62, 1.67 |
| No yields | 1.56, 1.44 | 1.82, 1.91 | 2.06, 1.69 | 1.09, 1.23 | 3.53, 1.77 |
| No bound on slots | 1.17, 1.21 | 1.92, 1.76 | 1.46, 1.39 | 1.15, 1.13 | 1.43, 1.48 |
| No truncation, and no reuse of a rebuild's chunks | 1.14, 1.62 | 1.33, 1.37 | 1.26, 1.17 | 1.87, 2.38 | 1.60, 1.97 |
| Alternative: no garbage collection | 1.21, 1.19 | 1.49, 2.12 | 1.27, 1.25 | 1.19, 1.23 | 1.44, 1.30 |
| Alternative: one slot (an earlier series, one run) | 1.38 | 1.61 | 1.49 | 1.13 | 2.42 |

Yields and truncation gain clearly. The slots and the reused chunks are within the noise here, where at most a few jobs run per node.
The worst seconds of a snapshot or rebuild included their last ones, which sort and stream the write buffer. `7962ee9` added yields there; its gain was not separated from the larger copies.

**Profile** (6 s of all four nodes, 14 to 15 s of CPU time). Restore: storing tables 3.8 s, HTTP 4.7, event loops 2.9, Go scheduler 1.6, steps and yields 0.2. Rebuild: installing 1.1, sending 0.7.
All five phases together allocated about 220 MB at 384 MiB per copy, mostly for live requests.

**Roofline.** The live load uses about 1.7 of the 4 cores, and three restoring nodes add 0.65. A write crosses about six thread wake-ups, each of which can wait for a step of 0.1 ms, so the floor is
about 1.2x of 3 ms. Typical seconds are at 3 to 4 ms. The misses come from two to five seconds per phase at 6 to 15 ms. Each node collects garbage every 4 to 9 s for 7 to 20 ms (with steal time), and
a new copy's node, whose heap is small, several times a second while it catches up. Without collections the rebuild had 1.30 and 1.44. A higher `GOGC` was not adopted, because its cost in memory is unmeasured.

## On a disk

The same scenario with 2 GiB per copy ran on three 8-core virtual machines, with the cluster on six cores. All four nodes and the repository share one ext4 disk, which therefore takes three nodes' background work.
The generator's binary is the same for all rows. Cells are p99 ratios, one per machine. `99148f8` has one run with 3% of steal time, the eviction one with 12%, and `4e7be89` two with 7 and 14%.

| Variant | Idle p99, ms | Rewrite | Snapshot | Restore | Deletion | Rebuild |
|---|---|---|---|---|---|---|
| `4e7be89` | 8.5, 18.2, 8.8 | 3.91, 1.27, 1.82 | 1.49, 1.21, 0.96 | 3.29, 1.99, 2.07 | 9.46, 3.27, 11.68 | 1.70, 1.42, 1.09 |
| `99148f8` | 11.1, 6.1, 3.2 | 1.14, 1.78, 1.12 | 1.97, 2.69, 4.52 | 1.68, 2.13, 2.41 | 1.05, 1.20, 1.90 | 0.65, 0.93, 2.02 |
| `7c4aef1`: writeback of a snapshot's parts every 512 KiB | 4.8, 4.6, 4.2 | 1.56, 1.34, 1.38 | 1.26, 1.10, 1.25 | 3.22, 3.86, 3.72 | 1.95, 1.42, 1.63 | 4.32, 1.60, 1.55 |
| Alternative: that with `GOGC=400` | 4.6, 5.3, 3.7 | 2.36, 2.09, 1.84 | 0.83, 0.99, 1.34 | 2.32, 2.46, 2.00 | 2.08, 1.50, 2.01 | 2.00, 1.23, 3.04 |
| Alternative: evict each transferred table from the page cache (`4f71547`, reverted) | 4.7, 5.7, 14.0 | 1.79, 1.81, 1.91 | 1.23, 1.07, 0.99 | 5.75, 5.16, 3.09 | 1.58, 1.50, 1.43 | 3.25, 1.41, 1.59 |
| **`bae8e0e`**, with stripes, a minimum heap and the adaptive rebuild rate | 5.4, 3.5, 3.5 | 2.59, 1.67, 1.33 | 1.13, 1.14, 0.88 | 2.66, 2.93, 2.61 | 1.63, 1.76, 1.28 | 1.12, 1.49, 0.93 |
| Alternative: that with a third of the restore rate | 7.8, 4.1, 5.3 | 1.89, 1.64, 1.94 | 1.06, 0.90, 1.10 | 1.28, 1.37, 1.13 | 1.58, 1.23, 0.98 | 1.37, 1.02, 0.79 |

On `bae8e0e` the rewrite took 24 to 26 s, the snapshot and the restore 16 to 17 s, and the rebuild 27 to 28 s. The release's run without steal time took 40, 17, 17 and 30 s.
With tmpfs instead of the disk, the median second's p99 during the rewrite was 1.0 to 1.2 times idle, against 1.3 to 2.0 on the disk. Those runs then ended, because the restore did not fit into 16 GiB.

**Profile** (kernel counters of the second machine, per 4 s). Idle: 1.2 cores in user mode, 2.0 in the kernel, and 14 MB/s to the disk. A rewrite or restore: 1.8 and 2.5 to 2.8 cores, at 420 to 440 MB/s, with the disk 60% busy
and flushes of 0.1 ms. In the last 4 to 8 s of each, the kernel takes 3.7 to 4.1 cores at the same rate, and the worst seconds are there.

**Roofline.** The load alone takes 3.2 of the 8 cores, and writing 420 MB/s through the page cache another 1.2 to 2.6. So the cluster's six cores are nearly full at the end of a phase, and yields cannot make room.
One node's 140 MB/s would add a third of that, which is the last row's restore. The default rate stays, because a third of it would miss the target of 80% of the speed.

**A wrong guess.** We took the rise late in each phase for first accesses to the virtual machine's memory as the page cache grows, and expected eviction to prevent it. It made every second of the restore slow.
The host may take freed pages back, so that reuse is a first access too; we did not verify that.

**Separate machines, one attempt.** Three clusters of four 4-core machines, with TLS, a gateway, SeaweedFS as S3, three copies of 2.1 GiB per node and 15,000 writes/s, and a fourth on `4e7be89`. The two that
finished in time lost none of 4 million writes each. Their ratios mean nothing: the generator shared four cores with the gateway and the controller, was 80 to 86% busy, and gave idle p99s of 35 to 180 ms.
The S3 machine limited a restore to 190 MB/s for all four nodes.

## Uploads

This section describes `e8b4a06`. [Later work](depot-uploads.md) fixed the mix and the price of the fixed reference.

The window now follows each 100 ms period's p99 instead of its mean. It shrinks above half of the tolerance, and is refilled on every reply. Three nodes on 6 cores; thousands of scans/s, and the p99 in ms:

| | `e8b4a06` | `c95852f`, alternating | `4e7be89`, an earlier series |
|---|---|---|---|
| `uploads`, 450 shards: rate | 80, 76, 58 | 12, 12, 11 | 58, 67, 65 |
| Live p99 before; during | 3.0, 2.9, 7.2; 17.5, 16.8, 23.4 | 2.8, 2.5, 3.0; 9.2, 7.0, 9.9 | 6.7, 7.5, 6.6; 17.9, 17.3, 14.7 |
| `uploads`, 3 shards: rate | 214, 207, 182 | 140, 142, 130 | 102, 162, 140 |
| Live p99 before; during | 2.3, 2.3, 4.0; 19.1, **23.2**, 21.5 | 2.1, 2.3, 2.7; 16.6, 17.0, 16.8 | 6.7, 6.3, 5.9; 24.2, 18.9, 22.5 |
| `mixed-uploads`: rate | **87, 81, 66** | 95, 97, 126 | 89, 108, 122 |
| Single writes' p99 | 19.7, 18.3, 21.6 | 21.1, 19.1, 47.4 | 25.1, 18.8, 24.1 |

The third run of `e8b4a06` had 4 to 5% of steal time. `c95852f` varies with its first latency sample, probably: other series gave 71 and 75 for 450 shards, 161 and 199 for 3 shards, and 90 to 163 for the mix.
On tmpfs the mix did not show `4e7be89` at half the speed of `c95852f`, and **today's code is slower than both there**. The first second of uploads has a p99 of 26 to 58 ms; growing by a fifth instead of a half did not change that.

**Bug: the reference rose without bound.** At first a period with the smallest window updated the reference, so that a slowdown with another cause would not stop uploads. But each node then adopted
the latency of the others' uploads. Over 32 s the p99 climbed from 12 to 45 ms, at 92,000 scans/s; with a fixed reference it stayed at 18.7 ms, at 60,000. Runs of 12 s had hidden it.

**The price of the fix.** If the p99 rises by over half of the tolerance for another reason while bulk writes never pause for 100 ms, the window stays at 16 KiB per round trip and process until either ends.
`4e7be89` had the same weakness at a quarter more latency. A remedy needs all nodes to pause together, or a bound on the reference's total rise.

Alternatives, one run each. All but the first two rows still had the rising reference, which inflates their rates:

| Target, as a share of the tolerance | Mix: rate; p99 | 3 shards | 450 shards |
|---|---|---|---|
| 50% (chosen; first run) | 87; 19.7 | 214; 19.1 | 80; 17.5 |
| 40%, for 32 s | | | 60; 18.7 |
| 30% | 119; 21.6 | | 94; 27.4 |
| 40% | 105; 19.2 | 215; 20.7 | 96; 28.7 |
| 40%, with `sched_yield` in the bulk parser | 118; 24.7 | | 97; 30.3 |
| 70% | 164; 40.2 | 260; 26.5 | 107; 20.5 |

**Profile** (one node in the mix, at 105,000 scans/s, 1.27 cores): event loop 55%, of which applying 11 points, lookups 10 and sending frames 6; flushes 14%; HTTP 9%.

**Roofline.** The loop takes 0.7 cores at that rate, so it saturates near 150,000 scans/s, which is where the fastest runs of any version end, with a p99 of 35 to 45 ms. A p99 of 20 ms needs a loop that is idle a third of the time.
A `_bulk` of 250 scans becomes about 190 calls of one or two scans, so more speed at this p99 needs fewer calls: for example one attempt for all queued calls of a shard.

## On the final code

`522f435` ran the first command above three times **at once**, on separate cores of one machine, with 3% of steal time. The idle p99 was 5.0 to 5.7 ms. A snapshot gave 1.21, 1.04 and 1.17, and a rebuild 1.24, 1.06 and 1.26.
A rewrite gave **1.92, 1.63 and 1.81**, and a restore **2.15, 2.60 and 3.53**, which is worse than every earlier run on tmpfs. The durations were unchanged. These runs were not profiled.
One more run, alone on the idle machine, gave 1.12 for the rewrite, 1.33 for the snapshot, 1.43 for the restore and 1.12 for the rebuild, at an idle p99 of 2.6 ms. So the three had probably disturbed each other.
