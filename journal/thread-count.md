# How many threads a node runs

[batching.md](batching.md) made `GOMAXPROCS` adaptive, and [row-cache.md](row-cache.md) kept a node that only reads on one thread while its mean latency was under 10 ms.
That latency is measured inside the event loop, so it omits the wait for a thread. A saturated node stayed at half its capacity.

All figures are from three nodes on a 32-core virtual machine that ran nothing else, with the servers on 12 cores unless stated: `syncset bench`, three alternating runs of 2 to 4 s.

## Reads

The node now uses the fewest threads that are under 96% busy, and tries one fewer with exponential backoff. 512 connections, 5,000 parcels, in thousands:

| | Gets/s | Per CPU-second | Histories/s | Per CPU-second |
|---|---|---|---|---|
| Before (9bfc4e0) | 133, 200, 151 | 22.8, 22.9, 27.1 | 61, 60, 61 | 21.1, 20.9, 21.5 |
| **Fewest unsaturated threads** (950aa1e) | 170, 171, 168 | 26.4, 28.3, 27.0 | 100, 102, 98 | 16.6, 17.8, 16.7 |
| `GOMAXPROCS=1` | 106, 121, 97 | 37.0, 42.4, 34.2 | 55, 71, 63 | 19.7, 24.7, 22.4 |
| `GOMAXPROCS=2` | 155, 152, 154 | 27.6, 27.4, 27.5 | 94, 100, 95 | 16.9, 18.2, 17.0 |
| `GOMAXPROCS=4` | 198, 195, 200 | 22.1, 22.2, 22.6 | 117, 111, 116 | 14.3, 13.2, 14.1 |

The old policy's gets did not stay on one thread in these short runs; in the peer comparison they did, at 101,000/s. With 128 connections one thread is not saturated,
and both policies give 61,000 gets/s. The fix has a price: a saturated read costs 25 to 40% more CPU than on one thread, which lowers the ratios to the peers.

Against the commit before the regression, while the host was contended:

| Thousands per second | d048d6e | b8feabd | Per CPU-second, medians |
|---|---|---|---|
| Gets, 2,048 connections | 183, 223, 248 | 257, 226, 248 | 21.9 and 23.1 |
| Gets, 512 connections | 173, 117, 187 | 146, 153, 136 | 21.2 and 25.4 |
| Histories, 512 connections | 86, 93, 111 | 90, 80, 94 | 12.7 and 15.8 |

A new profile of histories is as flat as the last: socket system calls 30%, HTTP handlers 27%, engine 11%. We found nothing above 3% to remove.

## Tail latency at the target load

[full-scale.md](full-scale.md) had one run in which `GOMAXPROCS=4` beat the default. A writing node ran two threads, and the log's system calls hold one. The `peak` workload on 60 shards,
with the servers on 24 cores; 8,400 requests/s (10 s runs) make each node lead 2,333 writes/s and apply 7,000:

| | p99 ms at 8,400/s | Per CPU-second | p99 ms at 25,000/s | Per CPU-second |
|---|---|---|---|---|
| At least two threads | 4.29, 4.29, 4.51 | 2,400, 2,399, 2,376 | 7.14, 8.45, 8.32 | 5,996, 6,070, 5,874 |
| `GOMAXPROCS=3` | 3.68, 3.31, 3.46 | 2,293, 2,287, 2,384 | 6.72, 6.14, 6.18 | 5,476, 5,497, 5,910 |
| `GOMAXPROCS=4` | 3.71, 3.47, 3.07 | 2,153, 2,162, 2,203 | 5.92, 6.85, 6.14 | 5,465, 5,203, 5,481 |

The minimum while writing is now three: a fifth off p99 for 4% more CPU. A fourth thread adds only cost. Scans of whole copies also get a thread each, as compactions do; that was not timed.

These changes and [the block filters](key-filters.md) together, on three shards:

| | 9bfc4e0 | b8feabd |
|---|---|---|
| Write p99 at 6,500/s, ms | 3.54, 3.23, 3.66 | 2.96, 2.86, 4.19 |
| Saturating single writes per CPU-second | 13,296, 14,908, 14,571 | 13,251, 14,602, 13,635 |
| Bulk writes per CPU-second | 53,632, 71,474, 68,480 | 53,021, 65,151, 64,440 |

## The 0.2 cores after a load

The peer comparison reported that syncset still used 0.2 cores 20 s after each turn. We guessed paced compactions, wrongly. A cluster of three nodes and three controllers uses 0.157 cores before any load,
and 0.151 to 0.181 in 14 of the 15 ten-second intervals after one (0.29 in the one with the flush by age). The leading controller takes 0.10 of that, for its [heartbeats](control-plane-sessions.md), and a node 0.01.
The comparison's threshold for "idle" was 0.15, and is now 0.3. So the sustained comparison probably charged each write row up to 20 s of idle cost, about 3 CPU-seconds.
