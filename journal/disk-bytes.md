# The bytes that a write costs, and a catch-up that finishes

## Problem

[The slice](slice-scenario.md) stalled for seconds whenever its shared disk was saturated, and on [24 machines](where-the-time-goes.md) no returned node caught up in four minutes. Nothing said which bytes those were.
`syncset_io_bytes_total` now counts them by purpose, and `benchmarks/slice.sh` prints them beside the latency and the disk's counters. **Every figure below is from a single run.**

## The accounts

The slice's mean document has 900 bytes, so the clients write 39 MB/s. The rates are sums over three healthy nodes. Those of merges are from a run at an eighth of the size, times eight.

| Purpose | MB/s | Per user byte and copy | Floor |
|---|---|---|---|
| Log records | 130 | 1.10 | The same, without compression |
| Batch headers and padding | 11 | 0.09 | It falls to 2 MB/s when syncs are slow, because batches grow |
| Log filler | 0 | 0 | Only while the log grows. A returned node deletes the segments of its outdated copies, and so fills 2 GiB again |
| Flushes | 104 | 0.88 | The same, with S2 |
| Merges, in tiers of six | 120, in waves of up to 530 | 1.0 | One rewrite when a partition closes: 75 |
| Manifests | 2 | 0.02 | |
| Sync markers, file system and controllers | 15 | 0.13 | The disk's counter, less the above |
| Reads of cold tables | 40 to 50 | | |

The log and the flushes take 260 MB/s with their overhead, and cannot be deferred. **Merges were the only large term above its floor, and they came in waves**, because all copies are due at the same time.
A primary sends each log byte to two replicas. A backup reads and writes each stored byte once.

## Options

| Option | Gain | Verdict |
|---|---|---|
| **Merge runs below 8 MiB sixteen at a time** | In a model of the planner, a partition of 800 MiB from flushes of 2 MiB is rewritten under 2 times instead of 2.5, before it closes | Chosen. The open partition has up to 26 runs, which lookups probe, [at a cost](tests/background-work-and-flow-control.md#the-cost-of-wider-merges) |
| Sixteen in every tier | One more rewrite | Not built. A history spans five days of large runs, and would take about nine reads instead of five |
| Compress the log, or replication | About 22% of 130 MB/s, by estimate. Four fifths of a scan are random base64, which only an entropy coder shrinks, and a record has about two entries | Not built. It adds microseconds to every write on every copy |
| Zstandard for flushes | About 25% of 104 MB/s, by estimate | Not built. Each write's lookup would decompress such a chunk |
| Keep the sources in the log, and merge only keys | Up to 200 MB/s | Not built. Erasure, expiry, backups and rebuilds all rely on self-contained tables |

## Merges that lag

This was found by reading the code. On a congested disk, merges stayed at 16 MiB/s until one copy lagged by nine runs. All of them then became urgent, at a limit of 1.4 GB/s. The smallest went first, so the copy that had caused this was merged last.
The copy that lags most now goes first, and the unpaced rate starts at 16 MiB/s and doubles with each further run. It settles where the lag stops growing.

## Jobs that start at full speed

After ten seconds without congestion the pacer had no limit. A backup then started at about 180 MB/s of reads and as many writes, and that second's p99 rose from 41 to 287 ms.
Under load, an unused limit now decays to 32 MiB/s, so a job starts there and gains 6% per sample.

**That was probably not the cause.** With the slow start, the backup began at 30 MB/s, and its first seconds again had the run's highest p99, on a disk that was already slow. What a backup's start costs is still unexplained.

## Why a catch-up took so long

**Wrong guess:** that it writes each byte to the log and again to tables. An outage of 50 s outlasts the retained log of 2 GiB, so the copies are rebuilt from tables, and only the missing runs are sent, once.

With a zone down, the two live nodes had a p90 above 25 ms because of their CPUs, so every pacer stayed near 16 MiB/s. The transfers shared that with merges, the backup and the hash checks of the target's own tables, and received 5 MB/s.
Meanwhile the copies that waited for their turn fell behind by 35 MB/s. With a growth g and a rate r, a catch-up takes e^(g/r) - 1 times as long as the outage, which here is a thousand. It finished only because the load ended.

A rebuild of a shard that lacks a copy now keeps half of `--recovery-rate`, whatever the latency. A move does not. A catch-up from the log already paces only the entries by which its lag shrinks.

**The log grew meanwhile.** Each transfer pinned the primary's log when it was requested, although it captures the copy only when its turn comes. So nothing was trimmed from the node's return until its last transfer.
After 50 s the live nodes' logs exceeded their retention, and filled new segments at 90 MB/s, which raised the p99 to 237 ms. A rebuild of hours would have filled the disk with log. The pin now starts with the transfer. No run of the slice has that fix yet.

**What remained.** The target read every table that it kept, to check its hash. That was twice the received bytes here, and on a full node it is the whole disk. It was [fixed later](bugs/returning-node-reads-all-tables.md).

## The return of the primaries

[One run](tests/disk-space-and-placement.md) on 150 processes took 111 s to balance the primaries after a rack's return. That did not recur: 30 nodes on four cores took 2.0 and 2.1 s, and 70 took 2.9 s.
The likely cause is a node that shed its primaries on that busy machine. It gets them back in up to eight steps, each after 3 to 30 s, and the scenario waits for every node. Nothing was changed.

## Results

At an eighth of the slice's size, on four busy cores, so that only the bytes mean something:

| In 130 s, MB | Log | Flushes | Merges | Highest rate of merges, MB/s | Green after |
|---|---|---|---|---|---|
| Before | 1,770 | 1,530 | 1,774 | 66 | 28 s |
| After | 1,802 | 1,540 | 1,200 | 44 | 11 s |

That includes the rewrite of one closed partition per copy. The operations per CPU-second were 2,815 and 2,751, with other changes between the two.

Two runs of the shortened slice on 32 cores, with 3.8 GB per node and 50 s without the zone. They had different hosts, and other changes between them. Nothing was lost or wrong.

| Single writes, ms | p99: healthy; zone down; after its return | Worst second; longest wait | Copies in sync 40 s after the return, by the log's rate | Green after |
|---|---|---|---|---|
| [Earlier](slice-scenario.md#the-shared-disk-measured), `909cda1` | 74; 89; 3,932 | | | 79 s |
| Only the changes to merges; 40 s of load after the return | 169; 557; 93 | 680; 734 | About 5% | 74 s |
| `e877eeb`, also with the slow start and the rate for repairs; 80 s of load after the return | 379; 334; 112 | 594; 622 | About 35%, and 75% after 80 s | 94 s |

**The target is missed, and the first two phases were worse than in the earlier run.** No client waited for seconds during the catch-up, but no run shows a catch-up that ends under load, and no run of the old code on these hosts separates the changes from the machines.

- **These disks had no fixed limit of 380 MB/s.** They wrote 500 to 610 MB/s with syncs of 3 to 5 ms. But about once a minute, for 10 to 20 s, a sync took 6 to 34 ms while they wrote only 200 to 290 MB/s, with all jobs at their minimum.
  Each such period followed a burst, and may be the host's write-back. Every p99 above 300 ms fell in one, including the zone's loss in the last run. Pacing by latency learns of it too late.
- **Without any job, and with syncs of 1.5 ms, a second's p99 was 21 to 60 ms.** So even a perfect disk leaves little margin.
- The deletion of the backup discards 2 to 3 GB/s on the shared disk, and raised the p99 to about 100 ms for a moment.
- In the last run the leader declared a live node slow during the catch-up, and its waiting transfers started again from other primaries.
