# A catch-up ignores `--recovery-rate` after a second failure, and stops the writes of shards that have two in-sync copies (open)

**Found by** a model-run test. `tests/knownbugs/testdata/load/urgent-catch-up-floods-replication/repro.py` is expected to fail. No fix has been tried yet.

**Cause.** `follower.updateMinLag` in `internal/core/replication/stream.go` returns 0 if the shard lacks healthy members, so `storage.StartLogRead` (`internal/node/catch_up.go`) applies no throttle.
The only other limit is `WindowSize`, which is 4 MiB per shard and not per peer. `SendAppend` does not check `CanSend`. Hundreds of idle shards therefore fill the
one connection that also carries the replication of healthy shards, until its queue of 128 MiB overflows (`send queue is full`). That resets the connection, fails the healthy members on it, and starts again.

**Steps.**
1. Start three nodes with `--recovery-rate=10MiB`. Create `archive` (300 shards) and `scans` (6 shards).
2. Kill `n2`, and write 1.2 GB of 2 MB documents to `archive`.
3. Start `n2` behind a link of 200 Mbit/s, 2.4 times the recovery rate. Wait until `scans` has three in-sync copies again.
4. Kill `n1`, and write to `scans`, which has lost only one of three copies.

**Expected.** The writes to `scans` succeed, after a failover of well under a second.

**Got.** They fail with 500 or 503 after 8 s, for as long as the backlog lasts: over 60 s in a longer run, with `status` red and 12 overflows. The queue also overflows with documents of 30 KB, on links of 1 and 2 Gbit/s and on
an unshaped loopback, but writes then waited only 1.2 to 2.7 s.

**Repeated.** 3 of 3 runs, with documents of 1 or 2 MB: 10 to 15 of about 50 writes failed. The script passes with documents of 30 KB, and on a link of 1 Gbit/s.

**Control.** `--control` writes nothing to `archive` during the outage. No write fails.

**Suggested fix.** Bound the catch-up bytes in flight per peer, or start no log read for a non-member while `GetQueuedSize` exceeds a few MiB.
