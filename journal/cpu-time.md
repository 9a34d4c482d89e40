# The CPU time of the main job

## Problem

With TLS and gateways, one run of [the stripes](stripes.md) had served 20% fewer requests per CPU-second than 0.4.0. On [24 machines](where-the-time-goes.md), a node's event loop was 94% busy while the node used 2.6 of 8 cores.

"Idle" figures are from `benchmarks/saturation.sh` on a 32-core virtual machine, in alternating runs of 4 s without a read-back. "Paired" figures are from two clusters that ran at the same time on the same four cores of a busy machine,
so that both had the same disturbances. Two equal clusters differed by about 5% there. The machines had no hardware counters.

## Why the stripes cost CPU time

Two gateways with TLS were saturated by `peak` on 2,000 connections, with 4 cores per node. The host took CPU time during the runs in parentheses.

| Idle | Thousand requests/s | Per CPU-second | Cores per node in the first run: user; kernel |
|---|---|---|---|
| 0.4.0 | 101, 105, (78) | 13,503, 14,035, (11,872) | 0.91; 0.43 |
| One thread per 150 µs of work | 106, (63), 107 | 11,976, (10,511), 12,156 | 1.07; 0.56 |
| One thread per 1,200 µs | 112, (57), 108 | 13,931, (10,714), 13,716 | 1.01; 0.43 |
| 150 µs and `GOMAXPROCS=4` | 108, 116, (67) | 11,461, 12,145, (11,680) | 1.41; 0.59 |

**The forks explain all of it.** The gateways limit that test, so shorter iterations bought nothing. A profile of one node with and without forks showed no contended lock: the 12% were spread over every function.
We take them for wake-ups, smaller batches, and stripes that move between the cores' caches. But 1,200 µs [loses a fifth of the throughput](stripes.md#each-piece-by-itself) when the loop is the limit, so no constant is right.

The loop now measures its utilization every 20 ms, and gives work away in the order of its cost.

| Utilization | What other threads do |
|---|---|
| Below 40 to 60% | Only steps above 2.4 ms are divided |
| Above that | Workers execute all of the clients' reads. That [had gained 8%](stripes.md#variants-at-the-slices-load) at the slice's load, and was not timed by itself again |
| Above 75 to 85% | The work per thread is halved for each window, down to 150 µs |

**Wrong guess:** that the time in the stripes' steps would do as the measure. It is 75% of the loop's time on a node with its own clients and 88% behind gateways, so the node that gained least forked first:
12,319, 12,900 and 12,733 requests per CPU-second in the test above. The whole loop's time has not removed that either: [it still forks there](#result).

## Threads on a host that takes CPU time

`GOMAXPROCS` grew only when the process's CPU time exceeded 85% of its threads. Threads that are always runnable, but get 70% of a core each, never reach that. The hosts of the 24 machines took 10 to 20%.
A paired run showed it by accident: of two equal clusters, one served half as many requests as the other. The policy now also samples whether goroutines wait while all threads are busy.
Paired with the old policy, it served 14,600 instead of 7,750 requests/s. That is a larger share of contended cores, not a gain of the machine, and it was not tested on hosts that steal time.

## Roofline

One scan of 1.5 KB passes a gateway and reaches three copies. The first four rates were measured in the cache, those of JSON and S2 are from profiles, and those of the memory are assumed.

| Work | Count and rate | µs |
|---|---|---|
| AES-GCM | 7 passes at 5.7 GB/s | 1.8 |
| CRC32C of frames, log and tables | 18 passes at 25 GB/s | 1.1 |
| Copies within the cache | 24 at 56 GB/s | 0.7 |
| System calls between the processes | 0.24 µs to enter, shared by a batch | About 0 |
| JSON validation | 1 pass | 0.9 |
| S2 in the first flush | 3 passes | 3.0 |
| Copies to and from memory: log, write buffer, chunk, page cache | 15 at 10 GB/s | 2.3 |
| Zeroing of frames and write buffers | 6 at 10 GB/s | 0.9 |
| The lookup, and three insertions | 15 cache misses of 0.1 µs | 1.5 |
| **In a batch** | | **12** |
| The client's socket: two reads and a write, from a gateway's profile | | 15 |
| **As a single request** | | **27** |

Saturated, a document of a depot batch takes about 45 µs, and a single request 75 to 120. At the slice's load an operation takes 115 µs, of which 45% is the kernel's.
The difference has no peak. Outside system calls, the largest line of a node's profile is the copy into the write buffer, with 2.3%. The next ones are first accesses to a copy, a follower or a connection, which suggests cache misses.

| Share of a node's CPU time | Slice's mix at a fifth of its rate, one node down | Saturating depot batches | Saturating `_bulk` of 300 bytes on 3 shards |
|---|---|---|---|
| The stripes, of which lookups and reads | 29%, 6% | 35%, 13% | 18%; lookups on workers 5% |
| Sending; receiving frames | 12%; 15% | 5%; 9% | 6%; 6% |
| The log; its filler | 18%; 2% | 5%; 5% | 6%; 4% |
| Flushes, of which the sort | 4% | 24% | 31%, 8% |
| The Go scheduler | 11% | 3% | Not separated |

Ten times OpenSearch's bulk writes would be 8 µs for a document of 300 bytes. The flushes of its three copies alone take 6 of its 19 µs, so no series of small changes reaches that.

## Small changes

None of them is visible in a whole run by itself. Paired, the first three together took a depot batch from 53.9 to 52.7 µs per document, which is within the noise.

| Change | Gain by itself |
|---|---|
| The filler's words are computed by addition | 19 instead of 8.4 GB/s. It was 3% of saturating batches |
| Segments share their aligned buffers | They were 10 to 13% of the bytes that batches allocated |
| A lookup pools its loader, and builds no closure without updates | 0.33 instead of 0.64 µs, and 1 instead of 5 allocations, for a key that an empty copy lacks |
| The log's buffer doubles | A batch of 8 MiB is copied at most twice instead of 4.3 times |

## Rejected

**Sending frames on other goroutines** while the loop is busy. Sending is a quarter of the loop's time with TLS and a node down, so we expected a gain. We suppose that each frame then waits for a further wake-up.
The history has it as "Send frames on other goroutines while the event loop is busy".

| Idle | On the loop | On other goroutines |
|---|---|---|
| `peak`, 1,000 connections: thousand requests/s | (98), 130, 127 | (101), 108, 111 |
| The slice's mix with one node down: p50, ms | (5.8), 5.1, 4.2 | (7.5), 6.5, 5.0 |
| Its cores per node | (1.63), 1.48, 1.41 | (1.73), 1.71, 1.66 |

**Huge pages.** `MADV_HUGEPAGE` on the heap gave 8.7%, 9.9% and 8.6% more requests per CPU-second in the idle test above. But it makes released memory resident again, and with the usual setting a page fault may wait for the kernel's compaction.
A goroutine that applies `MADV_COLLAPSE` to wholly resident ranges has neither problem. It covered 20 to 40% of the memory, and gained 8% in one paired run, lost 4% in another, and showed nothing on the idle machine.
One huge page took 3 to 96 ms on the busy virtual machine, part of which blocks the process's page faults. Both versions are in the history, before "Revert the move to huge pages". A system whose mode is `always` should get the first gain; that was not measured.

**Profile-guided optimization**, from profiles of nodes and gateways under four workloads. Paired, it took 127 instead of 123 µs per request, and 78 instead of 68 µs per document of a batch. Idle, it gave 12,169 requests per CPU-second against 12,156.
The build took 250 CPU-seconds, and every new profile would repeat that. Inlining does not remove cache misses or system calls.

**fasthttp's `ReduceMemoryUsage`**, so that connections share buffers that are still cached: 65.8 instead of 64.0 µs in the gateway, paired.

**Prefetches in each pass of the flush's sort:** 236 to 254 ns per record against 222 to 323, for 300,000 records.

**Not tried:** deadlines that are set only before a socket blocks, for 2% of a gateway, and a parser for action lines, for 12% of a gateway under batches but under 1% of the main job.
A cache of the states' versions would remove most lookups of the benchmarks, in which a parcel is scanned every ten seconds, and none of a real load.

## Result

These are three alternating idle runs. The rows marked * still had the rejected sending of frames, and were not repeated without it.
The slice's mix is one generator with 28,000 requests/s, which are 56,000 operations/s, through two gateways with TLS to nearly empty nodes.

| | 0.4.0 | 0.5.0 | Ratio of the medians; target |
|---|---|---|---|
| `peak`, 1,000 connections: thousand requests/s | 70, 72, 80 | (98), 130, 127 | **1.76**; 2 |
| Per CPU-second | 9,451, 9,436, 9,854 | (7,852), 9,001, 8,962 | 0.95 |
| `depot-batches`*: thousand documents/s | 106, 127, 137 | (106), 173, 184 | **1.37**; 2.5 |
| Per CPU-second* | 12,986, 16,078, 18,176 | (14,807), 17,701, 21,692 | 1.10 |
| Saturated gateways with TLS: thousand requests/s | 98, 105, 109 | (113), 120, 129 | 1.15; 1 |
| Per CPU-second | 13,030, 14,062, 14,504 | (12,062), 12,576, 13,623 | **0.89**; 1 |
| The slice's mix*: thousand operations/s within the run | 56, 44, 44 | (55), 56, 55 | |
| Its p50; p99, ms* | 9.5, 9.2, 7.4; 31, 32, 27 | (7.4), 7.0, 4.9; (36), 28, 29 | 0.77; 0.92 |
| Per CPU-second* | 9,050, 8,439, 8,290 | (8,069), 8,646, 9,579 | 1.02; 1 |

At its own load, the main job is no slower than in 0.4.0. With saturated gateways it is faster, but a request still costs 12% more CPU time: the nodes use 1.9 cores, as they do with short forks.
A node cannot see that its gateways are the limit. The ratio for `peak` had been 1.66, and the difference is within the noise of these machines.

## The peers

One run of `benchmarks/peers` with two rounds of 3 s, 128 connections and 5,000 parcels, on three server cores of the **busy** machine. OpenSearch's results varied by a factor of two, so the manual keeps [the earlier figures](peer-comparison.md).

| Per CPU-second | syncset | 0.4.0 | OpenSearch | MongoDB | Ratio to the better peer; target |
|---|---|---|---|---|---|
| Single writes | 8,663, 10,359 | 5,312, 8,053 | 614, 899 | 1,404, 1,141 | **6.2, 9.1**; 10 |
| Bulk writes | 69,494, 66,264 | 63,450, 55,689 | 8,900, 16,121 | 12,407, 9,762 | **5.6, 4.1**; 10 |
| Gets | 18,415, 20,034 | 24,996, 22,196 | 4,300, 1,952 | 4,657, 5,168 | 4.0, 3.9 |

The loss for gets did not repeat: paired, they took 50 and 54 µs against 51 and 52 µs in 0.4.0.
