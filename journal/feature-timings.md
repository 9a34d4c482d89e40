# Each feature through each interface

## Problem

Each feature was tuned on one workload and one interface. This entry times the others, on small and large inputs, to find fixed delays and costs that grow faster than the input.

## Method

`syncset dev` with three nodes, one controller, one gateway and three copies, so every node holds every shard. Failure timeouts were 5 s. Documents have about 250 random bytes and random ids.
Other work kept the 32-core machine at a **load average of 240 to 295**, so compare rows, and do not quote them as latencies.

A cell is wall time / CPU time in milliseconds, unless it says otherwise. CPU time is that of all cluster processes and the command, and includes about 90 ms per second of an idle cluster.
With several runs, wall time is the median and CPU time the mean. A command's start takes about 30 ms. The code is that just before `432350c`; rows with * are at `432350c`.

## Results

| Feature | Input | Runs | Node | Gateway |
|---|---|---|---|---|
| Atomic group | 2 items | 21 | 1.5 / 1.3 | 1.9 / 1.4 |
| | 16 items | 21 | 1.4 / 1.4 | 1.9 / 1.6 |
| | 16 items, 100 KB | 21 | 4.3 / 4.1 | 3.8 / 4.5 |
| | 16 items, 1 MB (21 / 19 without `atomic`) | 21 | 18 / 20 | 23 / 23 |
| Setting `index.retention` | 1 shard | 1 | 7 / 5 | 30 / 8 |
| | 3,000 shards | 1 | 26 / 10 | 25 / 20 |
| Until `_count` is 0, with a retention of 20 s | 1 shard, 9,000 documents | 1 | 20.6 s / 1.3 s | |
| | 1,000 shards, polled twice a second | 1 | 20.5 s / 14.8 s | |
| History, 10 hits, with a retention of 80 s | 2,000 documents written in 3 s | 21 | 1.2 / 0.5 | 0.6 / 0.4 |
| | 51,500 written in 75 s (0.7 / 0.5 without retention) | 21 | 1.1 / 0.7 | 0.8 / 0.5 |
| `_count` | The same 2,000 | 21 | 0.6 / 0.3 | 0.4 / 0.3 |
| | The same 51,500 | 21 | 0.4 / 0.3 | 0.5 / 0.4 |
| | 3,000 shards | 5 | 26 / 18 | 43 / 18 |
| `search_after`, 3 pages of 100 | 300 documents with one id | 5 | 16 / 4.5 | 26 / 6.1 |
| | 30,000 with one id | 5 | 23 / 36 | 35 / 41 |
| Search with `preference=_shards:0` | 300 shards | 5 | 0.8 / 0.9 | 0.6 / 0.4 |
| | 3,000 shards | 5 | 0.3 / 0.2 | 0.4 / 0.3 |
| `PUT _mapping` | 70 new fields | 1 | 27 / 7 | 34 / 6 |
| | 7,000 new fields (the gateway's index had 7,000 already) | 1 | 153 / 52 | 247 / 87 |
| `_cluster/state/metadata` | 1 shard | 5 | 0.5 / 0.4 | 0.8 / 0.5 |
| | 3,000 shards | 5 | 0.4 / 0.4 | 0.4 / 0.3 |
| `GET /_syncset/status` | 1 shard | 5 | 1.8 / 1.7 | 2.3 / 1.9 |
| | 3,000 shards | 5 | 43 / 37 | 113 / 54 |
| `syncset status` | 1 shard | 5 | 29 / 34 | 31 / 33 |
| | 3,000 shards | 5 | 133 / 98 | 198 / 108 |
| The status page's summary request * | 1 shard | 5 | 0.4 / 0.6 | 0.3 / 0.7 |
| | 3,000 shards | 5 | 0.4 / 8.9 | 2.1 / 16 |
| The page in Chromium, with the browser's start * | 1 shard | 1 | 1.8 s / 1.1 s | |
| | 3,000 shards | 1 | 4.0 s / 1.6 s | |
| `syncset verify` | 3,000 documents | 1 | 40 / 40 | 32 / 39 |
| | 300,000 documents | 1 | 212 / 361 | 447 / 386 |
| | 300 shards | 1 | 298 / 376 | 294 / 319 |
| | 3,000 shards (a second run *: 4.2 and 10.0 s) | 1 | 3.1 s / 3.6 s | 3.2 s / 3.9 s |
| `syncset import` | 3,000 documents | 1 | 124 / 131 | 163 / 114 |
| | 300,000 documents | 1 | 4.1 s / 6.7 s | 3.2 s / 6.1 s |
| `syncset export` | 3,000 documents | 1 | 62 / 77 | 48 / 55 |
| | 300,000 documents | 1 | 1.3 s / 1.5 s | 1.4 s / 1.5 s |
| `syncset salvage`, which needs no process * | 3,000 documents | 1 | 179 / 75 | |
| | 300,000 documents | 1 | 1.4 s / 1.2 s | |
| `syncset users set`, with TLS * | 1 user | 1 | 63 / 42 | Refused by design |
| | 20,000 users | 1 | 3.4 s / 2.3 s | |
| `syncset users list` * | 1 user | 3 | 52 / 36 | 64 / 32 |
| | 20,000 users | 3 | 634 / 383 | 535 / 334 |
| A gateway's start, until its first search succeeds | 1 shard | 3 | | 55 / 47 |
| | 3,000 shards | 3 | | 70 / 70 |
| Deleting an index | 3,000 documents | 1 | 33 / 14 | 31 / 10 |
| | 300,000 documents | 1 | 80 / 33 | 61 / 33 |
| | 3,000 shards * | 1 | 58 / 72 | |
| `_forcemerge` of one shard | 3,000 documents | 1 | 784 / 134 | 1,301 / 236 |
| | 300,000 documents | 1 | 1.3 s / 1.1 s | 1.4 s / 1.1 s |

Timed elsewhere: [`finalize-upgrade` and `recover-cluster`](control-plane-recovery.md#times), [the feed and scroll](change-feed.md#measurements),
[snapshots and restores](backup.md#speed), [a 13 GB copy](partitions.md#three-nodes-with-a-13-gb-copy) and [groups under load](polling.md#the-cost-of-a-group).

## The worst gap: erasing the logs in `_forcemerge`

`432350c` removes three causes.

1. **Every shard erased the logs of its nodes again.** One erasure takes about 0.7 s, and few shards are merged at once. The request now merges all shards and then erases each node's log once.
   If that fails or the node dies, all copies on that node count as failed. Tests: `TestForceMergeErasesEachLogOnce`, `TestForceMergeFailsTheCopiesOfALogThatWasNotErased`.
2. **A finished catch-up pinned the log for another 30 s.** The pin now ends when the copy is in sync. Test: `TestLogErasureWaitsOnlyUntilTheFollowerIsInSync`.
   Ignoring pins was not built: an erasure would restart every rebuild from that node.
3. **Each erasure extended the wait of earlier ones** to its own, newer segments. Each call now keeps its own last segment. Test: `TestEraseHistoryDoesNotWaitForSegmentsOfALaterCall`. Not timed by itself.

| `_forcemerge`, 9,000 documents, seconds of wall / CPU time | Cause | Before | After |
|---|---|---|---|
| 1 shard | | 0.8 / 0.1 | 0.9 / 0.2 |
| 300 shards | 1, 3 | 71 / 16 | 3.6 / 3.1 |
| The same again, through the gateway | 1, 3 | 73 / 12 | 2.6 / 1.9 |
| 3,000 shards | 1, 3 | No answer in 150 | 57 / 69; on a new cluster 30 / 35 |
| The same again, through the gateway | 1, 3 | | 31 / 46 |
| 3 shards on 4 nodes, straight after a drain under writes; three runs, each with 9,000 more documents | 2 | 30.1, 29.6, 30.0 | 1.1, 0.9, 0.8 |

## Gaps that remain

- With 3,000 copies per node, `_forcemerge` takes 11 to 22 times the CPU of 300. In a profile of one node, 54% is the flush of the copies, with a table and a manifest each, and about 20% is in
  `selectCopies`, `rankFilters` and `invalidateViews`. A node of the target cluster has 60 copies.
- An erasure still waits for a catch-up in progress, and for 30 s after an abandoned one or after a log read for an in-sync copy.
- Paging through 30,000 documents with one id costs 8 times the CPU of 300, for the same three pages. The cause was not profiled.
- Not timed: a history over more partitions than 75 s of an 80 s retention produce, and deleting an index above 300,000 documents.
