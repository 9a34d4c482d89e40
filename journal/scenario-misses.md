# Missed scenario figures: profiles, rooflines and alternatives

The scenarios were repeated on commit `473fb24`, one at a time, with no other job in the VM. Every run is either here or in
[previous-release/failure-scenarios.md](previous-release/failure-scenarios.md) and [previous-release/overload.md](previous-release/overload.md), and none lost a
write or returned a stale answer. The replaced figures are in [scenario-earlier-runs.md](scenario-earlier-runs.md). Each alternative is a single run, and no default was
changed. Profiles are from `/_syncset/debug/pprof/profile`, merged over four to six nodes and taken during a published run. Shares are cumulative.

Rack losses and flapping are in [rack-crash.md](rack-crash.md) and [flapping-nodes.md](flapping-nodes.md).

## Wrong guess: other jobs caused the misses

The first seven runs at 150 nodes were slower than those beside builds and tests. `vmstat` showed 14 to 16% steal time during the fifth, the first on tmpfs;
it was recorded from the seventh on. When it fell from 20% to 0, the median latency on tmpfs fell from 67 ms to about 5 ms with the same binary. The four slow runs on
disk came before the recording, so steal time is their likely but unproved cause. The load average is no measure of other jobs either: the scenario alone raised it to 200.

## Backlog: live p99 within 2x

**Profile** (5 s during the uploads, 0.75 cores per node): event loop 43%, of which frames to peers 20 points and applying entries 5; log writer 21%; Go scheduler 8%; HTTP
handlers 7%. The machine was 74 to 78% idle, and the disk wrote 105 to 140 MB/s.

**Roofline.** CPU time is not the limit: the servers used 4 of 32 cores. If bulk batches keep a node's log busy, a live write waits for the sync in progress and then for its own, which
is up to twice the time on an idle log. The median rose from 1.9 to 3.7 ms, which fits this model. A shared log therefore leaves no margin under 2x for the failover or for the first second
of the uploads, whose p99 values were 56 and 36 ms against 7 to 11 ms in the other seconds.

**Alternatives:**

| Figure | Default | `--max-batch-interval=0` | `--max-queue-delay=10ms` |
|---|---|---|---|
| Scans per second | 37851 | 44901 | 37233 |
| Live p99 before, ms | 5.2 | 4.0 | 3.8 |
| During | 10.8 | 11.5 | 11.9 |
| After | 3.7 | 3.5 | 3.6 |
| During / before | 2.1 | 2.9 | 3.1 |
| Longest wait, ms | 111 | 122 | 99 |
| Live errors | 0 | 0 | 0 |
| Peak node memory, MiB | 378 | 376 | 401 |

Neither lowers the p99 during the uploads. The suspicion in [overload.md](overload.md#bulk-pacing) that the batch gate causes it was wrong: disabling the gate lowers only the median of the
run (3.1 to 2.5 ms). The default's lower ratio comes from its higher p99 before the uploads.

## Rebuild: p99 within 2x

**Profile** (5 s of the rebuild, 1.0 core per node): installing snapshots 22%, of which writing tables 15 points; sending snapshots 20%; Go scheduler 13%; event loop 13%. The machine was
70 to 73% idle with 5 to 7% I/O wait, and the disk wrote 560 to 610 MB/s.

**Roofline.** Four targets at 100 MiB/s need at least 10.4 s for 4,358 MB, and took 13.2 s. The p99 cannot fall below that without a rebuild, which on this shared disk varied from 4 to 37 ms
between seconds after the rebuild. During it, 9 of 13 seconds had a p99 of 4.6 to 8.2 ms and the others 13 to 41 ms. A few slow seconds on either side thus decide the ratio.

**Alternatives**, by `--recovery-rate`:

| Figure | 100 MiB/s (default) | 50 MiB/s | 25 MiB/s |
|---|---|---|---|
| Rebuild, ms | 13236 | 21514 | 41656 |
| MB/s per rebuilding node | 82 | 50 | 26 |
| Write p99 before, ms | 47.9 | 62.0 | 32.4 |
| During | 13.6 | 23.6 | 16.5 |
| After | 12.3 | 6.3 | 6.4 |
| Errors | 0 | 0 | 0 |
| CPU steal time, % | 1 | 0 | 0 |

The ratios to the p99 after the rebuild are 1.1, 3.7 and 2.6. **Wrong guess:** a lower rate does not lower the p99, so the transfers' bandwidth is not its cause. Flushes and
compactions on the shared disk are suspected, but were not measured. The default's 1.1 comes from a high reference (12.3 ms against 6.3 and 6.4), so the target still counts as missed.
