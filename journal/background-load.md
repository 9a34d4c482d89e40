# Live latency beside backlog uploads and rebuilds

This continues [overload.md](overload.md#bulk-pacing). Runs had an otherwise idle 32-core VM and its disk, unless marked as on tmpfs. Each alternative is one run,
and none lost a write or returned a stale answer. The p99 of live writes without uploads is 2.6 to 3.4 ms, and the median 1.5 ms.

## Backlog: live p99 within 2x, missed at 2.01x to 2.58x

Short runs are dominated by their first second and the failover, so the table gives the p99 of typical seconds.

| Version, cumulative | Scans per depot | Scans per second | Live median, ms | Typical p99, ms | p99 of the uploads, ms |
|---|---|---|---|---|---|
| Window refilled on each reply, 1 MiB segments | 2,500 | 55,637 | 3.5 | 7 to 8 | 24.8 |
| 16 MiB segments | 2,500 | 56,624 | 3.4 | 8 to 12 | 28.4 |
| A small window refilled every 10 ms | 2,500 | 16,892 | 1.8 | 5 to 6 | 14.5 |
| No timer slack | 2,500 | 33,528 | 1.8 | 4 to 6 | 19.1 |
| Whole batches, and a tolerance of 1/5 instead of 1/3 | 50,000 | 35,162 | | 5 to 6, and 6 to 10 after the rebuild | 20.7 |
| Throttled log replay | 9,000 | 14,816 | 1.9 | 5 to 7 | 7.7 |
| Yielding while parsing (steal time from the 20th second) | 9,000 | 14,290 | | 4 to 5 before it | 21.4 |
| Alternative: a tolerance of 1/10 (1.4% of steal time) | 9,000 | 18,496 | 2.1 | 5 to 7 | 8.5 |
| Alternative: `GOMAXPROCS=8` (8.5% of steal time, so inconclusive) | 9,000 | 24,754 | 3.9 | 10 to 15 | 23.6 |
| Tolerance 1/4, minimum window 32 (final, three runs) | 50,000 | 33,142 to 40,956 | 1.7 to 1.8 | 4 to 7 | 7.6, 6.2, 5.2 |

Unrelated changes to the engine and the batch gate landed between the fifth row and the last, so the rows' differences are not only those named.
The price of the lower latency is about a third of the upload rate.

- **A window cannot pace below one round trip.** Even 16 writes in flight kept every log syncing, so a live write waited for two syncs. The cost is per batch, hence
  few whole batches with pauses between them.
- **Bug: a rebuild from the log was not throttled.** Only a full-size run lasts beyond the rebuild delay. The log still reached back to the first write, so no snapshot
  was sent, and 12 copies were replayed into one node within 3 s, whose live p99 values were 220, 122 and 261 ms. With the throttle the worst second of the rebuild has 110, 23 and 9 ms.
  A fixed rate could keep a busy shard's copy behind for ever, so only the reduction of the lag is charged. Small entries count as 4 KiB, which makes the default
  25,600 entries per second and source node. The price is a slower return to green after a long outage.
- **Parsing a bulk request held a thread for 1.4 ms** in an execution trace. It now yields every 64 items. Three alternating pairs on tmpfs beside other jobs showed no
  difference, so the evidence for it is only the 20 s above.
- Wrong guesses: the segment size, and garbage collection (`GOGC=800` changed nothing on tmpfs).

**Profile** (one node, 5 s of the third published run, 0.65 cores): event loop 42%, of which frames to peers 19 points; log writer 14%; HTTP 13%, of which bulk requests 7;
Go scheduler 12%; receiving frames 10%. The servers used 4 of 32 cores.

**Roofline.** Bulk and live writes share one log per node. Six nodes send about 1,700 batches per second to three copies each, so each log syncs for a bulk batch several
hundred times per second, and far more than 1% of live writes arrive during such a sync. They wait for it and then for their own, so the p99 tends toward 2x while
the median rises only by a sixth. Typical seconds are at 1.7x to 1.9x. The first second, the failover and the rebuild use up the rest. Affecting under 1% of live writes would take
about 20 bulk syncs per second and log, or under 1,000 scans per second at this batch size.

## Rebuild: p99 within 2x, missed in one of four full-size runs

**Wrong guess: the transfers caused the earlier ratios of 2.2 to 3.7.** Compactions of the initial data probably ran throughout those runs: the disk wrote nearly
twice as much as the transfers, and the p99 was 32 to 62 ms before the
fault and 14 to 24 ms during the rebuild, at any `--recovery-rate`. The scenario now waits until the nodes write nothing, which lowers the reference to 3 ms, and runs without
timer slack. Snapshot transfers are unchanged, but the VM is another one of the same type. The ratios at 1 GiB per copy were 1.27 (commit `592c585`) and then 1.38, 1.45 and 2.47.

**Profile** (of commit `473fb24`, not repeated; 1.0 core per node): installing snapshots 22%, sending them 20%, Go scheduler 13%, event loop 13%.

**Roofline.** Four targets write 360 MB/s to the one disk that also takes all logs, so a log sync can wait behind a 512 KiB writeback of each. That adds 0.8 to 1.2 ms to
the p99 in three runs. In the fourth the p99 was also 4.9 ms after the rebuild, against 3.0 ms before the fault, so the virtual disk was probably slower; the ratio to that is 1.5.

**Alternatives** (640 MiB per copy):

| | p99 before, ms | During | After | MB/s per node |
|---|---|---|---|---|
| 1 ms of timer slack | 5.3 | 7.7 | 3.0 | 83 |
| The same, with writeback every 128 KiB | 3.4 | 4.8 | 3.1 | 81 |
| No timer slack, as in production (chosen) | 3.0 | 4.1 | 3.3 | 91 |

The smaller writeback may help, but one run does not justify a change that affects every flush.
