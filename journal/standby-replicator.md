# The replicator of a standby site

## Problem

The feed has one cursor and one `caught_up` for a range of shards, and the standby stores a position per shard. With the feed as it was, one unavailable
shard would have hidden the lag of its whole range, and a document with line breaks would have arrived with other bytes.

## Design

Only the chosen options were built. The others were rejected by reasoning, not by measurement.

| Question | Chosen | Rejected |
|---|---|---|
| Requests | One feed request and one `_apply` for a range of up to 64 shards. The replicator joins and splits the cursors. Ranges run in parallel | A loop per shard: 30,000 requests/s at 3,000 shards. Overlapping a range's read with its write: it saves at most one round trip |
| Waiting | A confirmed read of every shard each 200 ms, which is 100 reads/s per node at 60 copies. An idle shard gets an empty page each 600 ms | `wait`: it proves completeness only every 10 s, so the reported lag would be 10 s or a guess |
| A failing shard | It leaves its range's loop after 2 s (32 s during a backlog), through the feed's `skip`, and is retried apart | Splitting the range, which then has to be joined again |
| `caught_up` | The cursor has no open window, and has passed `SettleSeqNo` | The end of the window, which omits the keys that were written during it |
| Each key's last change in a tail | Key order on the fenced source | A map of the tail's keys, whose memory has no bound after a long partition |
| A 410 in a tail | Continue and report it, unless the cursor would move back | Stopping, which gives up all scans for one purged tombstone |

## Measurements

[The results](figures-by-commit.md#standby-site) are from a development build: the replicator of `da1e793` with the server side as it was just before its merge.
Nodes had `--log-retention-size 64MiB` and `--memory-budget 2GiB`, and each site had one controller. The load was `syncset bench --mix scan=1,state=1 --rate 7000` from a 2-core machine.

- **Lag.** A probe at the standby site wrote 100 documents/s to the source for 20 s, and polled the standby every 20 ms. It measured a p99 of 283, 272 and 272 ms and a maximum of 356.
  The table adds the acknowledgement's 40 ms of transit. The standby itself reported a p99 of 388, 383 and 389 ms. The replicator used 0.2 cores and 36 MB.
- **CPU.** Phases of 20 s with and 18 s without the replicator alternated. The source's nodes used 2.26 and 2.49, 2.05 and 2.23, and 2.30 and 2.15 cores. A negative cost shows that the noise is about 10%.
  The load's median latency also varied from 10 ms to over 1 s between seconds, with peaks in both kinds of phase; the highest was with the replicator. The cause was not found. So this is weak evidence for the 15%.
- **Catching up.** With the replicator stopped, a million scans were added by `_bulk`. It copied 1.1 million documents in 13.7, 10.5 and 9.6 s, its start included, in at most 250 MB. Shards were `catching_up`.
  After 18 s of outage, within the log, it needed 3.8 to 4.0 s.
- **Site loss.** The probe promoted after 1 s without an acknowledgement, which the table excludes. The standby lacked 15 of 871, 12 of 876 and 11 of 748 of its writes. The source returned after 8 s.
  The tails had 1,175, 942 and 19,383 keys; the cut-off source had kept taking writes. Afterwards no probe write was missing, and the sites' exports were equal but for the one write after the promotion.
  So these runs had no conflicts; `tests/transfer` covers those.
- **One process.** A million documents took 4.6, 4.5 and 3.4 s, and 5 CPU-seconds each.

## Following the log at 110,000 writes/s

[Pages of four changes](standby-position.md#cost) had reached only 29,000 to 49,000 changes/s, so the guess was that following would miss 100,000/s. It was wrong, and nothing was changed.

Two clusters of three nodes (`GOMAXPROCS=4`, tmpfs), one replicator and `bench --workload bulk --bulk-size 500 --rate 220` shared a 32-core machine with other work. The code was that of `5d70d06`.
A run lasted 20 s. Rates are the growth of each site's document count. The lag is the highest of any shard as the standby reported it, in about 90 samples; an idle shard alone reports up to 0.7 s.
No shard left `caught_up`, and the counts ended equal. Contents were not compared.

| Shards × copies | Source, 1,000/s | Standby, 1,000/s | Median lag, s | Highest lag, s | Load average |
|---|---|---|---|---|---|
| 64 × 3 | 110, 107, 113, 93 | 110, 107, 114, 92 | 0.24, 0.19, 0.41, 0.92 | 0.9, 0.4, 1.3, 1.8 | 23, 68, 85, 145 |
| 3,000 × 1 | 107, 103, 110 | 107, 105, 110 | 0.67, 2.1, 0.66 | 1.0, 7.8, 0.8 | 63, 87, 104 |
| The same, 80 ms from the source | 111, 115, 109 | 111, 116, 104 | 0.79, 0.85, 0.74 | 1.8, 4.8, 3.2 | 68, 84, 89 |
| Those two on a saturated machine | 65, 68 | 46, 41 | 13, 13 | 23, 23 | 185, 234 |
| 3,000 × 3, first series | 86, 101, 85, 115 | 82, 86, 72, 88 | 1.8, 2.7, 1.8, 8.5 | 3.3, 7.1, 12, 18 | 37, 76, 79, 85 |
| 3,000 × 3, alternating with the next two | 109, 108, 110 | 110, 108, 110 | 0.78, 0.68, 0.64 | 3.7, 1.0, 0.8 | 46, 43, 23 |
| With 32 concurrent scans per node instead of 4 | 113, 111, 110 | 113, 110, 110 | 0.69, 0.65, 0.67 | 1.1, 0.8, 0.8 | 36, 32, 24 |
| With entries in memory for 2 s instead of 250 ms | 108, 109, 108 | 108, 109, 108 | 0.80, 0.71, 0.66 | 1.1, 1.0, 0.8 | 40, 29, 21 |

- Without free cores the standby fell behind. It caught up within 6 s of the load's end. The two alternatives assumed that a late read leaves the primary's memory, and waits for a scan of the log.
  They ran only after the machine had become quieter, where their gain is within the noise, so neither was adopted and that cause is unproven.
- At 3,000 × 3 and the full rate, the replicator used 1.2 to 1.4 cores and at most 170 MB, the source 6.7 to 7.7 cores and the standby 4.3 to 4.7. At 12 µs per change, the replicator is not the limit.
  In a profile of a standby node, flushing the copies took 40%, system calls 16% and the `_apply` handler 12%.
- With 3,000 idle shards, the replicator used 0.5 cores, the source 0.45 and the standby 0.7.
- After one pause of 3 s at 3,000 × 1 and the full rate, the lag was 0.6 s again about 2 s later.

## A second reading (model-labelled)

| Question | Result |
|---|---|
| Is a `caught_up` shard a prefix? | No fault was found. A window of one page reads one view. A longer one omits only keys that were written through its last page's `LastSeqNo`, which is `SettleSeqNo`. Pages of the log end between groups |
| Could ignoring line breaks hide a tail write? | Yes, one that changed only whitespace and kept its version. The bytes are now compared |
| Does a `_source` filter lose data? | Yes. The source stores the hidden fields, and serves them once `PUT _mapping` removes the filter. The replicator now refuses such a source. Unfiltered pages would show those fields to any reader |
| Does the manual work on two secure clusters? | It lacked the repository's registration and a way to copy generated passwords. Its rehearsal left an index that raised the alert. A second planned move could not be cancelled. All are fixed |

## Not measured, or left

- 3,000 shards ran only on one machine, and never behind the source's log.
- A deletion that the source has purged before its fence is reported for its range of shards, but cannot be recovered.
- The rehearsal on the shared machine, while tests were compiling, had a lag p99 of 5 s in one run of 4 s. It had started behind a first copy of 800,000 documents, because the probe took empty shards for complete ones.
