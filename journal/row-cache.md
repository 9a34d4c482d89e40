# The row cache, threads for reads, and the batch gate at low load

[read-cost.md](read-cost.md) left histories at 2.3x of the best peer and write p99 at 1.8x, with three observations unexplained.

## Explanations

- **43,000 histories/s on 12 cores** was not a capacity. The calibration chose 128 connections, and a read waits for the batch gate at two nodes, so it takes
  about 3 ms: 128 / 3 ms. With 256 connections, `--max-batch-interval 0` gave 86,000/s instead of 54,000, at 11,200 instead of 17,200 per CPU-second (two runs each).
- **The cheap first round.** The thread policy had two stable states. One slow sample added a thread, the scheduler's overhead then added a third, and
  three threads used too much CPU ever to shrink. Throughput is equal in both states, because the gate sets it. We had guessed this earlier, and wrongly
  rejected it after a test with 512 connections, where that variant did not apply.
- **The write p99 outlier in round 2** is still not established. The comparison now flushes all systems between turns, which removes one candidate.

## Each change by itself

Three nodes on 12 cores of an otherwise idle 32-core virtual machine, on disk; `syncset bench`, 4 s, three alternating runs. The host was contended during
the first. Each row but the last is commit fb6faf7 with one change removed.

| Per server CPU-second | Histories, 128 connections | Gets, 512 connections | Gets per second |
|---|---|---|---|
| All changes | 13,994, 20,478, 16,729 | 24,948, 45,839, 26,635 | 73,897, 137,723, 96,912 |
| No row cache, twice the block cache | 12,002, 14,813, 14,436 | | |
| The old thread policy | 8,636, 11,489, 10,014 | 18,528, 21,602, 21,856 | 142,397, 189,524, 193,569 |
| Before all of them (10b9912) | 8,017, 7,559, 9,010 | 17,767, 20,067, 20,931 | 125,138, 174,796, 182,469 |

| 7,800 single writes/s | Median, ms | p99, ms | Per CPU-second |
|---|---|---|---|
| All changes | 2.3, 1.5, 1.8 | 4.6, 2.7, 3.3 | 2,295, 2,529, 2,357 |
| The old gate | 2.9, 2.5, 2.5 | 5.2, 4.5, 4.5 | 2,633, 2,998, 2,957 |
| The old thread policy | 1.9, 1.7, 1.7 | 3.4, 2.9, 3.0 | 2,081, 2,462, 2,370 |
| Before all of them | 3.3, 2.8, 2.5 | 7.3, 4.9, 4.7 | 2,648, 2,697, 3,004 |

**The row cache** holds what the tables have for one key or routing value, up to 32 KiB, in half of the former block cache's memory. Write buffers are merged
over it, so a write does not touch it; a flush removes the rows that it changes. A hit needs no iterator and no copy, and certainly no disk, so the event loop
always answers it. A version per copy, raised before and after each ingestion, keeps a reader from combining old buffers with a newer row. Removing the
first of those increments fails no engine test, since the window is a few microseconds; only the cache's own test covers that rule.

**Threads.** A node that only reads returns to one thread while its mean latency is under 10 ms, with exponential backoff if that fails. This is a trade:
closed-loop clients get about half the peak throughput. A node that also writes keeps at least two threads, and gains nothing. [thread-count.md](thread-count.md) revises both.

**The gate** rounded its interval up to 1 ms, which is most of a fast write's latency. Below 5 ms of latency it now waits only for batches of eight. That
costs 15 to 25% more CPU per write at this load.

## What remains

**Histories.** 5x of MongoDB's 3,750 is 53 us, and we take 49 to 71. The floor, a server that replays stored responses, is 25 us. The profile on one thread
is flat: socket system calls 32% (22% for the response), our HTTP handlers 28%, the rest of fasthttp 11%, the engine 11%, the scheduler 6%. The alternatives
that are cheaper, [measured earlier](read-cost.md#roofline), give up forwarding and linearizability.

**Write p99.** 3x below OpenSearch's 7.4 to 10.7 ms is 2.5 to 3.6 ms. The floor, a write that waits for no other, has a p99 of 2.0 ms. Besides the old gate we
tried `GOMAXPROCS=4`, on a loaded machine: p99 5.1, 4.4 and 4.9 ms against 7.0, 4.2 and 4.5, for 23% more CPU. It was not kept.
