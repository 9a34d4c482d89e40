# A returning node became primary without its postings, and searches that worked got 503

**Found by** a model-run test of secondary indexes.

**How it showed:** Store 640 MB in three shards on three nodes. Stop one node, add an entry to `index.indexed_fields`, wait for the build, and start the node.
From 1 s after its start until its own build ended, every search got 503 `secondary_index_building_exception`. At 32 MB per second, a node with 270 GB needs over two hours.
Release 0.6.0 changes the id of each secondary index on a date or a number, so every node of a rolling upgrade did the same.

**Cause:** The control plane did not know which copies have their postings, and handed primaries to a node as soon as its copies were in sync. A search needs every shard, so one such primary fails all of them.

**Fix:** Each disk report lists the copies that lack postings, and the incoming copies of shards with secondary indexes. From a node's failure or restart until its next report, all its copies of such shards count as lacking them.
Release 0.5.0 ignores the field and no Raft entry changes, so the rules in `internal/core/placement/postings.go` apply as soon as the leader is upgraded.

| Reason for a new primary | A member without postings |
|---|---|
| Balancing, a drain, or a sender for a rebuild | Is not chosen, unless the primary lacks postings too. So nothing waits while all copies build a new secondary index |
| A failure, a stop, a slow node or a full disk | Comes after an otherwise equal member that has them |

In a promotion the postings count before the length of the log, since under load the logs are rarely equal. A verified member has every acknowledged write, and `CheckPromotion` still requires the longest log of an unverified one.

**Cost and limits:**

- The other nodes lead a building node's shards for the whole build. A drain waits until one replica has its postings, and `status` says so.
- A primary that was promoted without postings keeps its role. Handing it off would also move primaries at each addition of a secondary index, to whichever copy finishes first.
- The report does not say which secondary index a copy lacks, and a node of 0.5.0 reports none.

**Tests:** `internal/core/failover/postings_test.go` and `TestDiskReportListsCopiesWithoutPostings`. Every 31st seed of the simulator reports random copies, and detects the mutation "prefer a member with postings to the longest unverified log".

A rolling upgrade from 0.5.0 had three controllers, three nodes and 640 MB in six shards, under writes and searches on a keyword and a date. The controllers went first, and each node built for about 20 s before the next got SIGTERM.
Without the fix 1,348 of 2,588 searches failed, and with it 0 of 2,344. No write failed in either run.
