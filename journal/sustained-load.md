# Thirty minutes and 100 million documents per node

The figures are in [previous-release/efficiency.md](previous-release/efficiency.md).

## The earlier runs, without peers

At `fbd200c`, on three 4-core machines at a fixed 57,000 bulk writes/s, the longest wait was 1,005 ms, and 256 of 1,800 seconds had one above 100 ms.
A CPU-second gave 13,899 writes, and 4.4 bytes were written per document byte.

A first run, at `81531e0`, was stopped after 16 minutes: resident memory had reached 861 MiB and was rising, and a fix to the memory limit had
been made meanwhile. Seven of its 952 seconds had a wait above 150 ms.

**Profile** of a node with 103 million documents, at 57,000 writes/s (1.2 cores): Pebble compaction 45%, event loop 21%, flush 9%, HTTP 8%, log writer 7%,
existence checks 5%.

**Roofline.** Late in the run a node wrote 90 MB/s and read 45 MB/s, on a disk that gives 160 to 250 MB/s of sequential writes and that the log's
fsync shares. Documents arrive at only 17 MB/s; the rest is the log (about 25 MB/s) and compaction, whose inputs no longer fit the page cache. A write needs the
slowest of three such disks.

**Alternatives**, 14 s each, directly after the run:

| Change | p99 ms | Longest wait ms |
|---|---|---|
| None | 109 | 195 |
| Half the rate | 102 | 182 |
| Memory cgroup raised from 2 to 14 GiB | 78 | 116 |

Halving the rate changes nothing, so the waits probably come from compactions in progress rather than from queueing. A larger page cache helps. What remains
to try is pacing compaction I/O by the log's fsync latency, and a separate disk for the log. The size-tiered tables in `journal/engine.md` wrote less, but are not a library.

## Changes, each by itself

**Lookups overlap their disk reads, and compactions read 128 KiB at a time.** A primary runs one lookup at a time, and read its keys one after another. Compactions
used the kernel's readahead, which is 16 MiB per input on these machines. Three nodes with `--memory-budget=192MiB` in one 750 MB cgroup, on an idle machine,
three alternating runs with both changes removed and with both. The first workload depends mainly on the first change, and the second on the second.

| | Without | With |
|---|---|---|
| Uniform overwrites of 1.5 million states, per second | 19,141, 21,947, 18,663 | 47,134, 45,271, 42,739 |
| Their longest wait, ms | 1,873, 1,556, 2,136, with 429s or other retried errors | 58, 62, 70 |
| Bulk at 57,000/s for 25 s: p99, ms | 9.7, 13.1, 18.2 | 8.5, 10.6, 13.2 |
| Its longest wait, ms | 32, 35, 38 | 18, 25, 60 |

The readahead's gain is within the noise on this disk (900 MB/s). That it caused the 1,005 ms on the slower disks is a guess.

**One more thread per running flush or compaction**, since Go preempts only after 10 ms. Bulk at 57,000/s: p99 20.9, 12.7 and 12.1 ms against 21.1, 14.9 and 12.5 on
an idle machine, which is noise, and 22.5 and 19.5 against 25.7 and 43.8 on a loaded one.

**Level and block sizes.** The engine benchmark with all sizes divided by 32 (4 million writes, at 150,000/s), in memory, on a loaded machine, three runs:

| Flushes per compaction, base level, multiplier | us per write | Bytes written per write | Uncached history, us |
|---|---|---|---|
| 4, 512 MiB, 10, with the kernel's readahead (before) | 10.8, 10.1, 8.9 | 750, 698, 593 | 67, 67, 68 |
| 4, 512 MiB, 10 | 8.5, 9.5, 10.3 | 610, 713, 747 | 70, 71, 66 |
| 8, 1 GiB, 5 | 8.4, 7.8, 8.8 | 604, 545, 626 | 78, 71, 74 |
| 12, 1 GiB, 4 | 7.7, 8.0, 7.4 | 537, 564, 508 | 75, 79, 72 |
| **12, 1 GiB, 5** | 7.6, 8.1, 7.4 | 540, 565, 496 | 77, 76, 70 |
| The same, in a later series | 8.1, 7.9, 8.1 | 564, 565, 567 | 74, 81, 78 |
| **with 8 KiB blocks** (kept below level 0) | 7.7, 7.8, 7.8 | 515, 512, 513 | 84, 80, 81 |
| with 16 KiB blocks | 7.8, 7.7, 7.7 | 492, 486, 485 | 97, 96, 96 |

In one run, 24 flushes and 4 GiB wrote 15% less than the chosen row, and histories cost 11% more. MinLZ changed nothing: Pebble ignores it for row blocks.

**The key filter's** false positives add up over its segments: 1.2% at 40 million keys. With 20 bits per key in the small segments they are 0.56%. The CPU gain was not timed.

**The Go memory limit** is 32 MiB lower, after a four-minute trial peaked at 1,009 MiB.

Wrong guess: that deleting tables stalls the log on a disk mounted with `discard`. Deleting 1 GiB at once delayed an fsync by at most 9 ms (one run), so deletions are not paced.

## Restart

The comparison's restart took 27.8 s. `pebble.Open` starts the compactions that are due and then waits for them, and ours are paced. Earlier runs had none due.
The scheduler now starts suspended, and `TestOpenDoesNotWaitForCompactions` fails without that.

We filled another cluster to 104 million documents per node, killed it at the end of the load, and evicted its files from the page cache before each start. Until green
and counted, the fixed binary took 3.0, 2.2 and 2.0 s, and then the old one 31.1 s (one run, which finishes those compactions).

That fill, on 12 cores and without a cgroup, wrote its last 93 million documents at 217,994/s and 23,937 per CPU-second, with a longest wait of 584 ms.
The bulk phases of OpenSearch's fill averaged 6,136 per CPU-second.

## The comparison's misses

**Profile** of a node at 95 million documents, over one cycle of bulk and single writes (1.7 cores): HTTP 31%, event loop 16%, lookups in tables 16%, compaction 14%,
flush 7%, scheduler 5%, log writer 4%. During bulk writes alone, at 23 million documents in the trial: compaction 29%, event loop 19%, flush 16%, HTTP 14%, lookups 8%,
log writer 5%. Snappy is 40% of a compaction.

**Bulk writes** cost 52 us, and 3x allows 38 to 46. Without compaction they cost 20 us. A document then passes through about 4.6 compactions, at 1.6 us each on each of
three nodes, which puts the roofline of a leveled tree at 42 us. None of the alternatives above removes more than a fifth of that work. Size-tiered tables would
([engine.md](engine.md)), and Pebble has none.

**Single writes** cost 122 to 190 us, and 5x allows 134 to 186. The calibration, which counts no deferred work, took 89 us. A row adds under a million documents, but pays for
any compaction that runs during it or in the 20 s after it, including those that earlier rows made due. With the 22 us above, the roofline is 111 us.

**Gets** cost 52 us in the first round, where 3x allows 56 to 74. The other rounds follow a bulk row whose compactions still used 1.5 to 2 cores, against 4 for the gets.
Counting those with the bulk row would raise this ratio and lower that one. Profile without compactions: socket system calls 38%, engine 21%, HTTP handlers 16%. HTTP's floor is 18 us.

**Histories** cost 135 us, and 5x allows 84. Profile: engine 46% (`pread` 12%), socket system calls 18%, HTTP handlers 13%. The row cache holds a tenth of the 500,000 histories.
A hit costs about 55 us and a miss 80 us more, which gives 77 us at an estimated 72% of hits. But disk reads raise the latency above 10 ms, so the node adds threads.
The block sizes above and the cache and thread variants in [row-cache.md](row-cache.md) are the measured alternatives for both read rows.

**Write p99** is about 6 ms here and 3 ms on an idle machine. In the trial, with an empty store and the same load on the other cores, it was 4.2 to 7.0 ms, and 6.7 to 8.9 ms with the
old batch gate. So the machine's load matters more than the data's size. [row-cache.md](row-cache.md) has the floor and the alternatives.

**Stalls.** One second had an open-loop write above 100 ms, at 126 ms. Two of the 30 saturating single-write phases had one too (138 and 144 ms). Bulk requests, which queue 16 deep
behind the bulk window, took up to 472 ms. Of one node's 1.4 million log syncs, 32 took 66 to 131 ms and none longer, so the disk's own tail is about the limit. The three nodes together
wrote up to 340 MB/s and read 160 MB/s.

## Limits of the comparison

- The load on the other cores varied (load average 21 to 230), and the systems ran one after another. It was high in syncset's first minutes, which flatters the ratio of last to first:
  in the four-minute trial, with twice the ingestion rate, that ratio was 71% for bulk and 69% for single writes.
- The disk's readahead is 8 MiB, far above what either peer recommends, and we did not change it. MongoDB read 650 MB/s late in its fill. Its write figures would not be the best peer's even at their in-memory level.
- OpenSearch's single writes in the fill wait up to 19 s for a refresh that the first of them starts after each bulk phase. Its scored rows did not.
- The read rows use 500,000 parcels with Zipf popularity, written before the fill and interleaved with its keys.
- A 10 s disk experiment overlapped OpenSearch's fill in its 19th cycle.
