# One event loop on several cores

## Problem

A saturated node used 2.4 to 3.4 of its 8 cores. Its event loop ran 87% of the time, and 70% of that was work on single copies: appends, replies, lookups and applying.
The unreleased tree `79917b8` had an answer, and its `journal/several-loops.md` and `journal/loop-offload.md` compare it with independent loops and with workers for the engine. This is its port, with each piece measured again.

## Design

The copies are divided by shard into four stripes per thread. The loop checks the fence, queues each input for its stripe, runs the stripes that have work, and merges their messages. An iteration still has one frame per peer and one sync.
It runs the stripes itself until the finished ones predict enough remaining work, so a lightly loaded node wakes no thread. Frames are decoded on the sockets' goroutines.

| State that copies share | How stripes use it |
|---|---|
| Cluster state, options, time, the map of copies, confirmed barriers | Read only. The scans of stamps, purges, lineage checks and liveness checks, and all dropping of copies, stay on the loop |
| The budget of admitted writes, the count of reads | Atomic. A write's check and its charge are one step |
| Merge space, scans, queries, the count of primaries | `runExclusively`, after the join |
| Barrier requests, the message to the leader, replies that need the congestion check, jobs | Collected per stripe, and merged after the join |
| The scheduler, the forwarder and the link monitor | Never touched by a stripe |
| The log and the engine | Their own locks |

`79917b8` counted merge space in an atomic budget. The rule now also reads the tails of all replicas, and lets an oversized merge run only alone, which two stripes could both conclude. Large updates are rare and take milliseconds,
so their admission runs after the join instead. The rule is unchanged, and the simulator runs the same deferral.

The audit found one race outside the state machines. A shard without replicas asked the log for a marker and then appended, in two calls. Another stripe's record between them would have taken the marker,
and the write would have been acknowledged without it. The race detector cannot see that. It is now one call, `AppendWithMarker`.

## Each piece by itself

`benchmarks/saturation.sh` pins three nodes to 8 cores each of an idle 32-core virtual machine with one disk, and the generator to the other 8. These are single runs of 4 s with 250 shards, a budget of 4 GiB and no read-back.
Runs of one variant differed by up to 15%. [The manual](benchmarks-before-0.5.0.md#the-write-path) has the repeated ones.

| Thousand operations per second | `peak`, 1,000 connections | Cores per node | `depot-batches`, 100 connections |
|---|---|---|---|
| 0.4.0 | 79, 79 | 2.4 | 79, 81 |
| Stripes on one thread | 106 | 3.4 | 159 |
| One thread per 1,200 µs of work, as in `79917b8` | 105 | 3.3 | 185 |
| **One thread per 150 µs** | 135 | 4.8 | 199 |
| With all pieces below, on another machine | 117, while the host took CPU time | 4.6 | 179 |
| That with BBR instead of Reno | 134 | 4.8 | 181 |
| That with one thread per 50 µs | 141 | 5.0 | |
| That with `GOMAXPROCS=8` | 138 | 4.7 | 182 |
| That with `--max-batch-interval=0` | 122 | 4.8 | |

With 1,000 clients an iteration is too short for 1,200 µs, so the ported constant gained nothing. At 60,000 requests/s, 150 µs costs 9% more CPU time than 1,200 µs, and lowers the p50 from 4.6 to 4.0 ms and the p99 from 14.5 to 9.3 ms.

The smaller pieces were mostly below the noise of whole runs. Figures marked "busy" are from a machine with twice as many runnable threads as cores.

| Piece | Gain by itself |
|---|---|
| Reno instead of BBR between nodes | None on loopback: see above, and a p50 of 2.48 against 2.40 ms on six nodes. It is kept for the result of `benchmarks/roofline` on separate machines in `79917b8`: a p99 of 19 instead of 90 ms |
| A frame's TLS records share a system call | One call instead of at least eight for 128 KiB. Busy: 15,200, 16,600 and 18,900 documents per CPU-second against 13,100, 16,900 and 17,900 |
| A heap ballast of a sixteenth of the budget | None on six nodes at 16,800 requests/s. Busy: 684, 781 and 682 gets of 1 MB per CPU-second against 683, 522 and 556 |
| `GOGC=400` in gateways | Busy, in 13 s at 15,000 requests/s: 2 collections instead of 9, and a heap of 138 instead of 96 MB. No gain in CPU time or p99 showed |
| A scanner for the common subset of JSON, before the decoder | 2.3 to 2.9 times as fast. Validation fell from 6.0% to 2.9% of a node's profile under batches |
| Links keep their buffers for a second, not for a tick | Regrowing them was about a sixth of the bytes that batches allocated. Not timed |
| Frames are sent in tasks | Not timed. It forks only with three or more peers |
| Only the stripes that have work are visited | Not timed |

The batch sender of `79917b8` is not ported, and was not measured again. It saved up to 7% of the CPU time for 1 to 3 ms of median latency. Sending is now 0.10 to 0.19 s of the loop's 2 s, and the tasks divide that without a delay or a copy.

## Result

Against 0.4.0, single requests are 1.6 to 1.7 times as fast and batches 1.5 times, so both targets are missed. Saturated single requests cost 5 to 7% more CPU time than in 0.4.0.
On six nodes at 16,800 requests/s the p99 fell from 0.56 to 0.49 times that of 0.4.0. But the p50 rose from 0.42 to 0.45 times, and the requests per CPU-second fell from 1.09 to 1.00 times.
Those runs were shorter than the earlier ones and include all other changes since then. The cause was not isolated; forks at this load are the first suspect.

One run each with TLS, two gateways and 4 cores per node was limited by the gateways and the generator: 118,000 requests/s against 121,000 for 0.4.0, on 1.8 instead of 1.3 cores per node, with a p99 of 47 instead of 57 ms.
[The forks were the cause](cpu-time.md), and their threshold now follows the loop's utilization.

## Roofline

**Single requests.** With 1,000 connections the test measures latency: 7.3 ms, of which a sync takes 1.7 ms, and the generator is 70% busy. With the data on tmpfs it reached 164,000 requests/s.
With 4,000 connections it reached 209,000, with 6.1 of 8 cores busy on each node and 7.2 on the generator's. Half of a node's CPU time is then HTTP, at about 50 µs per request, of which the kernel's socket calls are 30%.
A gateway's profile is as flat: 23% system calls, 4% deadlines, 4% clock reads, 4% encryption.

**Batches are limited by the disk.** The three nodes wrote 1.43 GB/s to it, at 80 to 94% utilization and 6 ms per sync, and used 2.7 cores each. That is 2.6 KB per document and node, mostly the log and [its filler](one-sync.md#what-a-refill-costs).
Four times the connections gave 9% more. At 23,000 documents per CPU-second, 24 cores would carry about 550,000 a second.

## Wrong guesses

- That the scheduler's limit held batches back. `--max-queue-delay=1s` gave 183,000 against 179,000.
- That the batch interval costs throughput in a closed loop. Without it there were more, smaller iterations and longer syncs, and at 60,000 requests/s 18% more CPU time.
- That tmpfs would show the limit without a disk. On a fresh virtual machine the first access to each page is slow, and batches fell to 137,000.
- That a large budget is neutral. 0.4.0 stores 80,000 documents/s with 4 GiB and 133,000 with 1 GiB, so the ratio for batches is 2.2 or 1.3 by that choice alone.

## Checks

The simulator gives each process 1 to 4 stripes, and rotates their order. It cannot find a data race, so the tests in `dataplane/stripe_test.go` give each task a goroutine.
A build with the race detector and a threshold of 100 ns ran `syncset chaos` twice with 24 shards and a gateway, and six workloads of `syncset bench`, without a report.
All mutations of the protocol are still caught. "Withdraw the requested addition of a slow copy" now needs seed 71,645 instead of 14,196.

## Variants at the slice's load

One run of the slice switched all processes to another variant every 4 s, which gave each 12 to 15 clean seconds. The rotation happened to have the period of the nodes' merges, so differences of CPU time are not meaningful.

| Variant | Median second: p50; p99, ms |
|---|---|
| As it is | 8.3; 24 |
| Histories always go to workers | 7.9; 23 |
| All reads go to workers | 7.6; 22 |
| One thread per 600 µs of work | 9.4; 25 |
| Both of the last two | 9.2; 23 |
| No batch interval | 7.4; 31 |
| `GOMAXPROCS=8` on the nodes | 7.3; 26 |

None is worth a change by itself. Moving reads to workers gains 8% here, and costs two wake-ups per read on a lightly loaded node. The variants are in the history, as "Rotate through variants of the event loop during the slice".
