# Time marks

## Problem

A shard knew the time only of each partition's end, and of tombstones only in its primary's memory. So [a shortened retention was late](bugs/shortened-retention-is-late.md) by up to a sixteenth of the old one,
and [a shard whose primary changed daily purged nothing](bugs/tombstone-outlives-retention.md). A commit time in the feed and a restore to a time need the same information.

## Design

`core/timeline` divides the log into marks of a second. Each has its last `seq_no`, its count of live documents, its last tombstone, the leader's wall time, and a stamp. It is part of `partition.Summary`, so flushes, transfers and snapshots carry it.

- **The wall time looks forward.** The first write of a second carries it and starts the mark. The node extends the leader's last reading with its monotonic clock, so that needs no message, and survives a crash right after the write.
- **The stamp looks back.** It must be read after the commit, by a leader that has confirmed its quorum. One barrier per node and second serves all of its shards, and the stamp rides on the write that starts the next mark.
- **An idle shard logs its last stamp** in one entry, about 3 s after its last write. If only tombstones need it, that waits for a minute. Without a retention or a tombstone there is no barrier and no entry.
- **Thinning** merges neighbors that together span at most a sixteenth of their age, by both clocks. It is a function of the log, so all copies agree.
  The primary exempts the marks from before a pause of the ages, which [had made a shortened retention late](tests/lineage-and-retention.md).
- **Counts.** Every replace and delete names the `seq_no` of its predecessor, so each mark's count is exact, and an expiry can end at any mark.
- **Tombstones.** The retention clock now also runs while a node reports tombstones, with a tick every 30 s.

## Options

| Option | Verdict |
|---|---|
| Small partitions that are merged as they age | 3.4 times the write CPU time and 917 files instead of 72, in the earlier prototype |
| A mark that names a past `seq_no`, with both times | Its boundary is unknown when the entries are applied, so it can have no count |
| A stamp from the node's state, without a barrier | Early by the lag of that state. As a mutation it purged a tombstone after 397 of 400 ms, at the 39th seed |
| A clock that always runs | Every idle cluster would commit, distribute and save a state each minute |
| Always expire by marks | The engine would rewrite each partition once a third of it had expired, shortly before deleting it. So a whole partition of the usual span ignores its marks |
| Purge only by marks | Tombstones from before the marks would stay until the next write, and none would be purged without a leader. The primary's own schedule therefore remains, and the earlier of the two applies |

## Cost

Model-run, on a busy machine.

| | Without marks | With marks |
|---|---|---|
| `BenchmarkApplyEntry`, ns per entry and copy, three runs | 45, 51, 40 | 80, 80, 73 |
| Nodes' CPU time for 12 s of `bench --workload peak --rate 8000 --shards 375` with a retention, alternating | 33.2, 41.3, 41.1 s | 35.3, 40.8, 30.6 s |
| Manifest of a shard that was written for 90 days | | 362 marks, 7.5 KB more |

A write costs hundreds of times more than those 35 ns, and the second row shows only the machine's noise. An `Entry` has 8 more bytes in memory, and a replace about 4 more in the log.
`GetSummary` omits the timeline, because the feed calls it for every read.

## What the tests found

- **An expired document's source survived `_forcemerge`.** A merge keeps an invisible record if an earlier run has its key. That never affected documents, because all expired runs were merged together.
  In a partly expired partition, a document can hide an older tombstone. It now stays without its source. The engine's history test found that at its third seed.
- **A jump of the primary's clock purged tombstones early.** The scenario with a jump of a year had passed only because the first hourly scan came after the jump. The primary's schedule now ignores steps above 2 s, and starts at the commit.
  The simulator had never checked the age of a purged tombstone.

Two runs on real processes wrote, replaced and deleted documents through 10 and 12 restarts of the primary, and shortened the retention from 30 minutes to 40 s. No document expired early, `_count` and `verify` agreed,
and the oldest readable document was 43.1 s old. A third run upgraded from release 0.4.0 and finalized meanwhile, with the same checks.

## Limits

- Documents from before the first mark expire with it, or with their partition. Older tombstones of a shard without any later write have only the primary's schedule.
- A stamp is lost if its primary changes within about 3 s of the write. The successor stamps those writes again, which delays them by that time and the failover.
- A restore counts from the committed clock, which can be two minutes behind. Marks in a restored index therefore purge that much later.
- The wall time is that of the entry's numbering, not of its commit. It is as wrong as the leader's clock, or as the delay of the leader's last frame.
