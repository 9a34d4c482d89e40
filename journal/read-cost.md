# The cost of reads, and the missed targets

At `baseline`, writes met their targets and reads did not. [row-cache.md](row-cache.md) continues this entry, and explains two of its open observations.
Unless stated, figures are operations per server CPU-second in three runs of 3 s: 3 nodes, 512 connections, 20,000 parcels, the cluster and its
generator on 8 cores, four such clusters at once on a 32-core virtual machine. One binary varies by about 10% between runs. A variant is a patch applied at build time.

## The earlier comparison

Commit bb91828, with the same method. The analyses below refer to it unless they name the final one (commit 473fb24). Each was run once, and all rounds are reported.

| Per server CPU-second | syncset | OpenSearch | MongoDB | Against the best peer | Target |
|---|---|---|---|---|---|
| Single writes | 12,971, 11,199, 13,241 | 1,318, 1,242, 1,414 | 1,095, 991, 1,163 | 9.8x, 9.0x, 9.3x | 5x, met |
| Bulk writes, 500 per request | 46,043, 45,845, 39,196 | 11,228, 10,024, 12,532 | 6,059, 4,344, 5,129 | 4.1x, 4.5x, 3.1x | 3x, met |
| Gets | 20,448, 16,482, 19,182 | 5,193, 4,643, 4,838 | 4,679, 4,837, 4,968 | 3.9x, 3.4x, 3.8x | 3x, met |
| Histories of 10 scans | 6,756, 7,480, 8,089 | 1,699, 1,531, 1,539 | 3,514, 3,413, 3,609 | 1.9x, 2.1x, 2.2x | 5x, **missed** |
| Write p99 at 5,600/s, ms | 4.3, 29.1, 4.4 | 8.0, 9.9, 19.5 | 12.7, 90.1, 21.2 | 1.8x, 0.3x, 4.4x | 3x lower, **missed** |

| Per second (connections) | syncset | OpenSearch | MongoDB |
|---|---|---|---|
| Single writes | 101,959, 75,327, 112,038 (512) | 12,905, 11,130, 13,958 (512) | 10,991, 9,510, 11,694 (512) |
| Bulk writes | 326,518, 323,571, 341,364 (16) | 121,857, 108,640, 133,361 (16) | 64,438, 48,172, 57,243 (16) |
| Gets | 85,226, 121,251, 139,777 (512) | 58,501, 52,863, 41,804 (512) | 52,908, 54,974, 56,890 (128) |
| Histories | 37,712, 37,235, 39,385 (128) | 20,053, 18,128, 15,763 (512) | 23,497, 23,129, 25,221 (16) |

With 16 connections syncset served 6,700 histories per second and MongoDB 22,300, and MongoDB's were also cheaper.

## Profile

Shares of a node's CPU, on one thread, before the changes below:

| | Gets | Histories |
|---|---|---|
| Writing the response (system calls) | 21% | 19% |
| Reading the request | 9% | 6% |
| Sending and receiving frames | 16% | 14% |
| Our HTTP handlers | 15% | 16% |
| The rest of fasthttp's connection loop, with deadlines | 15% | 11% |
| Engine | 2% | 18% |
| Scheduler and poller | 9% | 7% |

The profile is flat. The one large cost is absent from it: with more threads, each request wakes one, and batches shrink.

## Roofline

| All on one thread per node | Gets | Histories |
|---|---|---|
| fasthttp replays stored responses (1,000 parcels): the floor | 54,799, 59,154, 49,348 | 26,315, 39,857, 41,748 |
| Each node reads its own copy, unconfirmed (not linearizable; needs a copy on every node) | 29,410, 47,299, 39,698 | 17,345, 25,269, 21,230 |
| The real read path | 17,910, 25,402, 27,056 | 11,157, 18,333, 17,625 |

The host starved the first run. In the other two, a history costs 25 us for HTTP and the kernel, 18 us for parsing, the engine and rendering, and 13 us for
forwarding and confirmation. A get costs 18, 5 and 15 us.

## Each change by itself

Commit 7ef9dc4 with one change removed:

| | Gets | Histories |
|---|---|---|
| All changes | 27,129, 24,540, 26,150 | 14,716, 15,075, 15,216 |
| At least two threads | 20,900, 23,203, 23,244 | 13,892, 14,012, 13,143 |
| No yield before an iteration | 21,770, 25,430, 23,493 | 13,467, 13,475, 14,302 |
| A 4 KiB write buffer, so two writes per history | 24,804, 26,185, 25,272 | 12,387, 13,038, 12,247 |
| A timer update for every deadline | 24,713, 25,369, 24,755 | 13,782, 13,625, 15,307 |
| Local results encoded and decoded | 22,847, 24,970, 26,256 | 13,339, 14,669, 13,616 |
| `baseline`, which also lacks [batching](batching.md) and the engine's changes | 16,208, 15,002, 15,157 | 9,155, 10,000, 8,827 |

For histories, the gains of the first three changes exceed the ranges. The deadline change is within the noise, and the last change barely outside it. The write buffer had gained nothing at 2,500
requests/s ([http-server.md](http-server.md)), where wake-ups dominate. Skipping the sort of a single shard's hits (2% of a profile) was not timed.

The total in the peer comparison's setup, with `baseline` run alone before and after it (5 s rounds, 512 connections, and a shorter warm-up):

| | `baseline` | Median at bb91828 over its median |
|---|---|---|
| Single writes | 5,972, 10,051, 6,073 | 2.1x |
| Bulk writes | 20,553, 37,219, 24,905 | 1.8x |
| Gets | 10,654, 15,034, 14,975 | 1.3x |
| Histories | 6,381, 8,943, 7,316 | 1.0x |

Against `baseline`'s best run the write gains are only 1.3x and 1.2x.

## Attempts that were not kept

| Attempt | Result | Without it |
|---|---|---|
| Profile-guided optimization, histories | 14,255, 16,493, 15,617 | 15,576, 15,164, 15,859 |
| The same, writes | 12,798, 12,633, 14,624 | 12,570, 13,204, 15,228 |
| The same, bulk | 54,315, 60,768, 61,258 | 62,752, 62,717, 60,895 |
| Huge pages for the heap, histories | 15,620, 15,549, 15,772 | 15,576, 15,164, 15,859 |
| The same, bulk | 48,275, 54,649, 56,364 | 62,752, 62,717, 60,895 |
| `GOGC=400`, histories | 8,316, 12,738, 13,330 | 14,716, 15,075, 15,216 |
| The same, writes | 12,556, 14,108, 12,435 | 12,566, 13,747, 12,806 |
| Yielding with several threads too, writes | 12,140, 12,549, 12,717 | 12,566, 13,747, 12,806 |
| One thread allowed during writes, saturated `main` | 10,237, 10,024, 10,180 | 10,721, 11,896, 9,887 |
| The same at 15,000/s (the one undisturbed run) | 7,195, median latency 6.2 ms | 4,840, median latency 3.0 ms |

We expected a gain from each of the first three ideas. The last row is a real trade of latency for CPU; we kept the latency.

## Read confirmation against leases

A variant that never confirms a read is the upper bound for any lease:

| | Confirmed | Never confirmed |
|---|---|---|
| Gets per CPU-second | 27,129, 24,540, 26,150 | 22,855, 27,849, 24,906 |
| Gets, median ms | 6.6, 7.2, 6.8 | 5.1, 5.1, 5.0 |
| Histories per CPU-second | 14,716, 15,075, 15,216 | 15,609, 15,342, 15,175 |
| Histories, median ms | 10.1, 10.3, 9.3 | 8.7, 7.7, 8.4 |

Under load one round confirms a whole batch, so a lease saves no measurable CPU. It saves one round trip to the replicas. That does not justify a
dependence on clocks, so there is no lease option. Light load, where a round serves a single read, was not measured.

## Histories: 2x, not 5x

5x is 57 us per history. One thread with all data in write buffers just reaches that. The comparison measured 124 to 148 us, with 1.6 to 1.9 cores in use
per node. Its 50,000 parcels are mostly in tables, and its short calibration chose 128 connections. A profile of that setup shows the engine at 19%, and the scheduler at 15%
instead of 7%. Our tuning runs had less data and no heavy writes before the reads, and so overstated the gain.

We guessed that a node stays at three threads after writes, because their overhead keeps its usage above the threshold for shrinking. A variant that drops to one thread
whenever latency is low and usage is under two cores gained nothing at the best connection count, so it was not kept. The comparison's program with syncset alone, 512 connections, commit 0e40588:

| | Histories | Gets |
|---|---|---|
| Unchanged | 10,324, 10,564, 11,377 | 19,809, 20,672, 20,924 |
| The variant | 10,553, 10,696, 11,249 | 19,533, 20,895, 21,448 |

That is about 3x the earlier MongoDB figure, though not from an alternating run. At this load the nodes use more than two cores, so the variant does not apply. The
two alternatives that do reach 5x are in the roofline: one thread only, at about 60% of the throughput, and reading the local copy, which gives up linearizability as measured.

The aim of 10x is 28 us, and HTTP alone takes 25. Gets would reach their aim of 5x (40 us) on one thread, at half the throughput.

In the final comparison 5x is 53 us, and the rounds took 60, 115 and 109 us at almost equal throughput. Gets were also cheaper in the first round. The cause is not
established: the calibration before any bulk writes was cheap too (13,916 histories), but a second run with syncset alone and 512 connections had no such round
(histories 10,443, 10,579, 10,844; gets 20,431, 18,374, 12,122). The later rounds are the figures to plan with.

## Write p99: 3x lower in one round of six

The peers' best p99 was 8.0, 9.9 and 19.5 ms, so the target was 2.7 to 6.5 ms. At `baseline`, on a loaded machine, the peers had taken 71 ms and the ratio was 9.8x.
Our 29 ms in the second round is unexplained. MongoDB's worst figure fell in the same round, and all systems share one disk, but we have no trace. syncset alone,
5,600 writes/s for 5 s, commit 0e40588:

| | Median, ms | p99, ms | Writes per CPU-second |
|---|---|---|---|
| Default | 2.6, 2.5, 2.5 | 4.6, 5.2, 4.6 | 2,202, 2,211, 2,228 |
| `--max-batch-interval 0` | 1.7, 1.6, 1.6 | 3.4, 3.6, 3.4 | 1,911, 1,896, 1,909 |
| `GOMAXPROCS=8` | 2.5, 2.4, 2.3 | 4.4, 4.4, 4.3 | 2,030, 2,120, 2,152 |

The floor is a write that waits for no other: at 600 writes/s the median is 1.2 ms and p99 2.0 ms. The batch gate adds 1.2 ms to p99 and saves 14% of the CPU.
Even without it, we would miss 3x against 8 ms, and the aim of 5x is below the floor.

A latency profile by removal, at commit 473fb24: `syncset bench --nodes 3 --controllers 3 --shards 3 --workload writes --connections 512 --rate 5600 --warm-up 1s --duration 4s`,
cluster and generator on 16 cores, alternating. No single request was traced.

| | Median, ms | p99, ms | Writes per CPU-second |
|---|---|---|---|
| Default | 2.43, 2.46, 2.50 | 4.42, 4.26, 4.70 | 2,295, 2,350, 2,230 |
| `--max-batch-interval 1ms` | 2.42, 2.46, 2.40 | 4.42, 4.51, 4.26 | 2,284, 2,276, 2,362 |
| `--max-batch-interval 0` | 1.61, 1.62, 1.62 | 3.12, 3.30, 3.15 | 1,889, 1,929, 1,915 |
| Data on tmpfs (not durable) | 2.03, 2.04, 2.02 | 4.05, 3.95, 3.92 | 2,784, 2,899, 2,910 |

Of a p99 of 4.4 ms, the batch gate accounts for 1.3 ms and the disk for 0.5 ms. The remaining 2.6 ms are HTTP, forwarding, replication, thread wake-ups and the
generator, whose send delay has a p99 of 0.4 ms. A limit of 1 ms changes nothing, because the adaptive interval is already at its 1 ms minimum at this latency.
The disk's floor, with three processes that each overwrite 4 KiB and call `fdatasync` 1,000 times, in three runs: median 0.26 to 0.29 ms, p99 0.51 to 0.57 ms, maximum 20 ms.

The final comparison needs 2.5 to 3.6 ms, and the aim 1.5 to 2.1 ms. Without the gate we would be at about 2.5x of OpenSearch's median round (an estimate, from a lower
rate), for 20% more CPU per write. What stands between us and the aim is therefore the request path itself, not fsync.

The outlier recurred in the final comparison, again in the second round: 72 ms. With syncset alone in the same program, and the rate fixed at 7,796/s, the rounds
had 9.1, 4.2 and 4.2 ms. That suggests interference on the shared disk from MongoDB, which runs just before. It is not proof: MongoDB also precedes the third round,
and we have no trace. The outlier counts as ours.

## Writes and bulk: what remains

Single writes are within 10% of the aim, and bulk needs a fifth less CPU. A bulk profile has no dominant cost: flushing 18%, JSON validation 9%, applying 8%,
the log 7%, frames 11%, and the rest of HTTP 15%. Copying bytes is 13% across those. At light load a write costs 5 to 20 times more, since it shares its three fsyncs and its
wake-ups with few others.

## The worst gap among the other workloads

None of the `syncset bench` workloads is out of proportion to its bytes; 500 KB documents spend 43% in system calls and 24% in copies. With 19,900 connections (to
stay under a limit of 20,000 descriptors) p99 rises to about 80 ms at the same rate, which we did not investigate. The worst gap was one `_update` of a 15 MB document
with 1.9 million objects, while another client read a small document of the same shard (a loaded machine, three alternating runs):

| | Update, s | Longest get, ms | Failovers |
|---|---|---|---|
| Merge on the event loop | 12.4, 3.9, 4.2 | 12,019, 3,476, 4,025 | 16, 4, 3 |
| Merge on a worker ([update-merge.md](update-merge.md)) | 1.7, 1.6, 1.2 | 140, 119, 92 | 0, 0, 0 |

It was worse than the stall that we had predicted: the term counts suggest that each new primary received the retry and stalled too.
