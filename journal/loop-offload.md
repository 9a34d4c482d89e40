# One event loop with less work

The event loop of `4e7be89` was full while its node used 2 of 8 cores. This is one of two designs against that; [stripes](several-loops.md) are the other.
Moving the engine's work to other goroutines lost narrowly, and is reverted. Fewer syncs and packets, and several changes to locks and lookups, are kept.

**The goal of 2.25 times the release's rate is missed in these runs:** they reach 1.4 to 1.7 times, and none lasted longer than 14 s.

## Method

Three nodes with 450 copies each, TLS, a retention and the `peak` workload. The generator contains 20 gateways and skips HTTP, so that two machines can saturate the nodes. It checks every answer as usual.
Rates are client writes per second of the whole cluster, and each node stores all of them. The VMs have 8 cores and are behind a tunnel. Their speed varies by a third, so only the rows of one table can be compared.

## Profile and roofline

At 58,000 writes/s on the development machine the loop was 72% busy: lookups and reads 24% of that, applying 18%, sending 13%, and replication most of the rest. On the VMs it was full at 17,000 to 50,000 writes/s per node,
depending on the machine and on the number of tables. The hottest lines are first accesses to a copy's structures. With 450 copies a batch has about one entry per copy, so nearly every access misses the cache.

Per client write at 20,000 writes/s per node, which is Cerulean's peak on 18 nodes, over all three copies:

| | `4e7be89` | Limit | The limit is |
|---|---|---|---|
| CPU time of the nodes | 66 to 80 us | About 5 us | Copying, encryption, checksums and compression in the profile |
| Packets sent | 0.53 | 0.37 | One for each of 22 peers per batch of 3 ms |
| Syncs | 0.035 | 0.017 | One per batch |
| Disk bytes | 2,750 | About 1,600 | The log and one table. The rest is mostly the zeroing of new segments, which ends once the log recycles them |

The machine used 2.6 of 8 cores at that rate, and its disk was 26% busy. At 80,000 writes/s per node it used 5.5 cores and 40%. So the loop was the only limit within reach.

## Lookups and applying on other goroutines

While the loop was over 60% busy, it queued committed entries in the engine, and passed all point jobs to three workers. Every read applied the queue first, so it saw every acknowledged write.
Commits `fc80cb2` and `8b83013` have the code, and `6400b39` reverts it.

The first version gained only 8%. The time for applying the queue counted as a slow job, so the cache seemed cold, and the jobs went back to the loop. With that fixed, 101,000 became 156,000 writes/s.
The loop was then full again, with 11 us of replication per request.

With 12,000 requests in flight and a budget of 1 GiB, for 14 s each:

| | Writes/s | Cores per node |
|---|---|---|
| `4e7be89` | 153,000 | 2.3 |
| One thread, with pacing, the sender goroutine and decoding off the loop | 175,000 | 2.7 |
| The same, with lookups and applying on workers | 221,000; 231,000; 229,000 | 3.8 to 3.9 |
| Stripes alone | 229,000 | 4.2 |
| Stripes with pacing | 224,000 | 4.1 |
| Stripes with pacing and the sender goroutine (chosen) | 241,000; 238,000 | 4.2 to 4.4 |
| The same with a budget of 2 GiB | 264,000 | 4.2 |
| Both designs together | 239,000; 245,000 | 4.2 to 4.4 |

The last run of each row with several, and the run with 2 GiB, also had the log's staging buffers and concurrent flushes. Three alternating runs on other VMs, after stripes had learned to fork later:

| | Saturated, writes/s | Cores per node at 60,000 writes/s |
|---|---|---|
| `4e7be89` | 158,000; 171,000; 177,000 | 1.32; 1.32; 1.38 |
| One thread with workers | 219,000; 232,000; 240,000 | 1.43; 1.52; 1.45 |
| Stripes | 265,000; 246,000; 241,000 | 1.49; 1.54; 1.39 |

Stripes carry a little more for the same CPU time, and the workers add nothing to them. The workers also have a sequential step, since one goroutine applies at a time. With a budget of 16 GiB, when write buffers
still grew into new pages all the time, they reached 124,000 writes/s and stripes 197,000. **Both designs use about 10% more CPU time than the release at this middle rate.**
In the profiles of stripes, sending through the goroutine adds 3% and the log's staging 2%, and the new validation of gateways' writes 3%. Most of the first was a thread's wake-up for each round,
which the sender now avoids by pausing before it ends. That change was not measured.

## Fewer syncs and packets

Admission starts requests every 1 to 3 ms. But each finished sync sent acknowledgements, and each of those sent replies to up to 20 gateways. A busy loop now does three things:

- The log starts at most two syncs per batch interval.
- The mesh makes at most 8,000 writes a second, and holds frames beyond that for at most one interval. The pause after a round grows with its peers, so three nodes without gateways hardly wait.
- One other goroutine encrypts and writes. Single requests hardly gain from that. It is for uploads, whose frames for two peers are too few tasks to fork.

All processes on one VM, at 50,000 requests/s, in three alternating runs of 7 s. Packets include the gateways'.

| | Node CPU per request, us | Packets per request | Syncs/s per node | p50, ms | p99, ms |
|---|---|---|---|---|---|
| All three | 74, 70, 71 | 1.26, 1.30, 1.26 | 826, 880, 817 | 7.8, 7.3, 8.0 | 30, 23, 27 |
| Without the sync interval | 75, 73, 71 | 1.28, 1.30, 1.37 | 1,158, 1,173, 1,251 | 7.4, 7.2, 7.0 | 34, 29, 30 |
| Without the write rate | 74, 77, 76 | 2.08, 1.55, 1.70 | 1,220, 921, 966 | 4.6, 6.9, 6.4 | 15, 48, 58 |
| Without the goroutine | 68, 71, 73 | 1.32, 1.22, 1.19 | 892, 764, 722 | 7.3, 8.4, 8.8 | 48, 37, 29 |

So a busy node has 30% fewer syncs and a quarter fewer packets, saves up to 7% of its CPU time, and its median is 1 to 3 ms higher. On separate VMs at 45,000 writes/s, one run each, the first two changes
lowered the syncs from 1,139 to 614, the packets by 16% and the machine's CPU time by 7%, and raised the median from 10.4 to 12.4 ms. A saturated node gains nothing, because its iterations are longer than the interval.

That cost is why a loop below 60% does none of it. At 3,000 writes/s the nodes used 1,016, 920 and 849 us per write with a median of 1.44, 1.22 and 1.11 ms. Before this work and stripes, they used 891, 950 and 922 us with 1.14, 1.38 and 1.22 ms.
With 32 closed-loop clients, switching all three off gave 11,700, 14,000 and 13,000 writes/s against 12,200, 15,200 and 13,500. With 256 it gave 35,800, 54,700 and 57,300 against 38,700, 54,300 and 38,100.
The syncs per write were equal in those runs, so we attribute the last pair to the machine, whose CPU time per write varied as much.

## The next bottlenecks

| Change | Evidence | Gain by itself |
|---|---|---|
| The log stages appends in 32 buffers | In a trace, the stripes waited 0.64 s per second for its mutex | None measurable |
| The row cache has up to 32 segments | They waited 0.16 s per second for its mutex | None measurable |
| Closed views are pooled for all copies | Every commit destroyed all idle views, whose chunk buffers were a tenth of the allocated bytes | None measurable. It removes the views' invalidation |
| A small run gets a sample of 16 keys, not 64 | The sampler decompressed nearly every chunk of each flush: 4 to 5% of the CPU time | 2 to 4% remain, in single profiles |
| A version keeps its tables' bounds in adjacent memory | With 450 copies of 19 runs, locating a key took 16 us | 11 us, in one profile each |
| The TLS records of a large frame share a system call | There was one call and one packet per 16 KiB | One call per 256 KiB. Its time was not measured |

For the first three, a saturated cluster on one VM served 98,000, 135,000 and 102,000 requests/s with all changes. Without the first it served 112,000, 124,000 and 105,000, without the second 114,000, 119,000 and 101,000,
and without the third 124,000, 109,000 and 110,000. That machine had no idle core, which is where a shorter wait would help.
[The review](review-of-the-data-plane.md) reverted the first two, in `019d9c5` and `38e3902`.

What remains at saturation is flat: merges 19 to 25% once they start, flushes up to 14%, lookups and reads about 20%, receiving and validating frames 10%, allocation 6% and collection 4%.

## What failed

- **Huge pages for the heap** (`d654fdb`, reverted by `846a6ac`) saved 11% and 17% of the CPU time per write at saturation, and nothing at 20,000 requests/s. There the p99 was 52, 176 and 36 ms against 24, 15 and 23.
  On these VMs the first access to a huge page stops its thread for 8 ms. An operator with physical machines can try the kernel's mode `always`.
- **Locking the loop to a thread**, to keep its cache: 160,000 against 156,000 writes/s, in one run each.
- **At least 1 ms per iteration:** 158,000 writes/s, and a median of 21 instead of 16 ms at 60,000. A write passes six iterations.
- **A wrong guess:** that more memory helps. With a budget of 16 GiB, a fifth of the CPU time was in copies to new pages, and the node was slower than with 1 GiB. The write buffers now have an upper limit.

## Large reads by key

An `_mget` of 20 documents of 100 KiB had become slower than on `4e7be89`. The profile had five times the CPU time per document in reading chunks. A bounded read gives up above 512 KiB, but it loads its
keys in parallel, so it had read nearly all of them by then, and a worker read them again. It now extrapolates its size from the first documents.

`BenchmarkLargeReadsByKey` on 8 cores of the development machine, in MB/s of three alternating runs:

| `4e7be89` | Before | After |
|---|---|---|
| No result, for a cause that was not recorded; 2,207; 2,264 | 1,592; 1,566; 1,669 | 2,421; 2,579; 2,486 |

**Single documents of 1 MiB were still slower.** They are read once, and the node uses only 1.5 cores. Such chunks bypass the block cache, so the heap is small, and the collector runs about 40 times a second.
The same benchmark with that size, while the machine was overloaded:

| | MB/s |
|---|---|
| `4e7be89` | 416, 741, 603; earlier 458, 1,122, 921 |
| Now | 400, 490, 405; earlier 284, 283, 677 |
| With a pool for the stored bytes, which halves the garbage; not kept | 444, 400, 1,288 |
| The same with `GOGC=400` | 1,007, 1,105; the third run was cut off |

A higher `GOGC` would raise every node's memory. A ballast of a sixteenth of the budget, up to 128 MiB, sets a minimum heap size instead. In three alternating runs it raised
720, 509 and 593 MB/s to 839, 706 and 906, where `4e7be89` had 744, 699 and 849. It changed nothing for documents in the write buffer, and costs up to its size in garbage.

## Checks

The default load of `syncset chaos` never makes a loop busy. So it ran on a build that is busy for 600 of every 900 ms and writes at most 1,000 times a second: 39 faults in 90 s, and 30 faults in 60 s
with the race detector. Both passed.
