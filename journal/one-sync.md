# A log that proves its own last batch

## Problem

Recovery must tell a torn last batch, which it may cut, from a corrupt one, which held acknowledged writes. Release 0.4.0 synced a marker file after each batch for that.
Together with the second round, a write waited for four syncs and two round trips.

## Design

A segment is filled and synced before its first batch, with words that depend on its generation and their offset. Each batch starts with a header that has its size. A synced batch has overwritten all of its filler,
so one that still contains a filler word was never reported. Bit flips, zeros, misdirected blocks and truncation produce no such word. The marker remains for a disk that reverts a synced write, and follows 80 ms later.
A segment's first batch waits for it, and so does a batch with entries of a shard that has no replicas or only one in-sync copy.

| Option | Result |
|---|---|
| A lazy marker without filler | A prototype lost data silently in 6,480 of 8,287 corrupt images |
| A marker that is written concurrently with its batch | An ordinary power cut can leave a marker for a torn batch, which blocks the shard |
| **A lazy marker with filler** | No corrupt image loses data silently, and no torn image counts as damage (`TestEveryTornAndCorruptLastBatch`) |

Two details differ from the prototype:

- It applied the rule only inside the recorded range of segments. Without `log.range`, the loss of the newer marker slot moves a reported first batch outside that range. The rule now also applies to a segment with records if a slot is lost.
- It ignored a defect in a file that ends one end record after the marker's offset, which is how recovery closes a segment. A truncation to that size then lost a batch silently. A corrupt end record of the newest segment is now damage.

At cluster version 4 the log has filler and headers, which 0.4.0 ignores, and keeps both syncs. Every start closes the newest segment before the format version can rise, so the rule never meets an open segment of 0.4.0.

## What a refill costs

[Segments are now reused without one](segment-reuse.md).

A recycled segment used to need no writes. Now every byte of the log is written twice, as it already was until the log reached its retention size.
These figures come from the log alone, on a model of a disk that serves one write at a time at 125 MB/s, on a busy machine. One caller appends and waits.

| Three runs each | 0.4.0 | With refills |
|---|---|---|
| Disk bytes per record byte, batches of 1 MiB | 1.07 | 2.05, 2.04, 1.99 |
| Saturating batches of 1 MiB, MB/s | 78.9, 78.7, 78.9 | 53.4, 52.1, 55.2 |
| Their p99, ms | 25, 24, 24 | 70, 104, 71 |
| Batches of 60 KiB at about 25 MB/s, p50 in ms | 2.3, 2.3, 2.2 | 1.2, 1.2, 1.1 |
| Their p99, ms | 4.6, 7.3, 2.4 | 5.5, 5.7, 5.3 |

So a log that is limited by bandwidth loses a third of its throughput here, and half at worst. At a fifth of the bandwidth the median halves, and the p99 is the 4 ms that one filler write of 512 KiB takes on this disk.

## Copy-on-write file systems

On btrfs an overwrite needs space, and a node exited when another program filled its disk. A write to a segment, the marker or the range file is now repeated until it has space, as the growth of a segment already was.
A recycled segment that cannot be refilled is deleted. A failed sync stays fatal.

## Latency

Six nodes with 120 shards and the generator ran on one idle 32-core virtual machine with one disk: `syncset bench --workload peak --rate 16800 --shards 120 --controllers 3 --duration 3s --warm-up 1s`.
The variants were switches in one instrumented build, without the quarantine's part of the one-round change, and ran alternately. These runs did not read the writes back.

| Variant | p50, ms | p99, ms | CPU µs per request |
|---|---|---|---|
| 0.4.0 | 5.47, 5.25, 5.47 | 9.8, 9.9, 11.8 | 526, 508, 509 |
| One sync alone | 3.81, 3.90, 3.92 | 8.4, 9.2, 9.3 | 545, 541, 543 |
| One round alone | 3.20, 3.15, 3.17 | 7.9, 7.3, 7.5 | 506, 497, 506 |
| **Both** | 2.26, 2.45, 2.42 | 5.5, 6.0, 6.0 | 488, 497, 501 |
| Both, with the data on tmpfs | 1.46, 1.45, 1.49 | 3.0, 2.9, 3.1 | 518, 521, 521 |

A later series compared the finished one-round change with 0.4.0, on another such machine, for 10 s per run and with five controllers. It read every write back, and found no loss or wrong answer.

| | p50, ms | p99, ms | CPU µs per request | Saturating `bulk` with 32 connections and a log of 64 MiB, thousand writes/s in 3 s |
|---|---|---|---|---|
| 0.4.0 | 6.50, 7.10, 6.59 | 12.8, 12.7, 13.2 | 525, 509, 514 | 162, 152, 160 |
| One round and one sync | 2.66, 2.72, 2.53 | 7.8, 7.6, 6.5 | 524, 521, 519 | 219, 203, 205 |

The median is 0.44 times that of 0.4.0 in the first series, and 0.40 times in the second; the target was 0.4. The p99 is 0.61 and 0.59 times, and misses its target of 0.5.

### Where the time goes

| Part of a request | Mean |
|---|---|
| The generator and HTTP, outside the event loop (the client's median minus the node's mean) | 0.55 ms |
| The wait for the log's running batch, for the oldest entry of a batch | 0.29 ms |
| The direct write of a batch | 0.18 ms |
| Its `fdatasync` | 0.26 ms |
| One pass through an event loop: 39 µs until it runs, and 59 µs in it. A forwarded write needs about five | 0.5 ms |
| The rest: four network hops with their wake-ups, and waiting for the slowest of three copies | 0.6 ms |

The estimated floor of 0.6 ms counted one sync of 0.25 ms and the round trips. It was too low for this load. A durable write takes 0.44 ms, and each log is busy 88% of the time, so a write also waits for about half of another batch.
With the generator's share, the floor of this design is about 0.55 + 1.5 × 0.44 + 0.2 for two round trips, or 1.4 ms.

CPU time is high for the same reason as latency is low: nothing is batched. For its 2,800 requests, a node runs 9,000 iterations and 2,000 log batches a second. Iterations take about 190 µs per request, and the rest is outside the event loop.

### What gained nothing

Each row changes one thing in "Both", which had 2.48, 2.26 and 2.26 ms in the series of the last seven rows. Environment variables also applied to the generator and the controllers.

| Change | p50, ms | p99, ms | CPU µs per request |
|---|---|---|---|
| The goroutine that posts a frame or a request runs an idle event loop itself | 2.29, 2.43, 2.38 | 6.2, 6.1, 6.1 | 474, 498, 493 |
| The log's writer does so too | 2.43, 2.42, 2.29 | 5.8, 6.0, 5.6 | 500, 493, 484 |
| Filler writes of 64 KiB, every 2.5 ms | 2.30, 2.18, 2.35 | 5.4, 5.4, 6.7 | 491, 484, 488 |
| `RWF_DSYNC` in place of `fdatasync` | 2.32, 2.37, 2.24 | 6.2, 6.5, 5.9 | 519, 514, 503 |
| `--max-batch-interval=0` | 2.35, 2.22, 2.30 | 6.4, 5.6, 6.1 | 490, 474, 486 |
| `GOGC=400` | 2.30, 2.10, 2.18 | 7.0, 5.8, 5.4 | 472, 459, 457 |
| `GOMAXPROCS=2` | 2.50, 2.40, 2.70 | 7.4, 6.5, 7.6 | 423, 428, 432 |
| `GOMAXPROCS=5` | 2.21, 2.11, 2.19 | 5.2, 5.4, 5.6 | 538, 518, 525 |
| A timer slack of 1 µs | 2.30, 2.32, 2.40 | 6.9, 6.4, 6.6 | 548, 593, 571 |

The wrong guess was that hand-offs between goroutines dominate. Removing most of them saved 10 µs per pass. More threads trade 10% more CPU time for 7% less latency, so the default stays.
The batch interval is already off at this rate. The timer slack's cost suggests that the runtime's monitor thread, which the log's blocking calls keep awake, uses much CPU time. Asynchronous log writes would avoid that, and were not tried.

The code of the first four rows is in the commit `89f9cf6`, which is in the history but not in the tree.

## With the quarantine, log copies and the new scheduler

Three alternating runs of `fba6b74` and the rebuilds beside it gave [the manual's figures](benchmarks-before-0.5.0.md#the-write-path): 0.42 times the median and 0.56 times the p99 on six nodes, and 0.28 times the median on twenty.
The workload `busy-parcels` was 6% slower, and 24% in the worst run. Its pages read whole histories, so it gains nothing from the write path. The cause of the loss was not looked for; the scheduler's limit on hot shards is the likeliest.
