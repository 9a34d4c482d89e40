# The failover of a saturated shard blocks its writes for 6 to 10 s, because each retry scans the whole request history (open)

**Found by** a model-run test. `tests/knownbugs/testdata/load/retries-scan-request-history/repro.py` is expected to fail. No fix has been tried yet.

**Cause.** After the promotion, every write in flight is retried with `InDoubtSince`. For each one, `primary.admitRetry` calls `shardCopy.findLoggedWrites`
(`internal/core/replication/history.go`), whose `writeList.appendMatches` searches every block of the history: up to 524,288 writes, 0.5 to 1 ms per retry.
One lookup job evaluates 1,024 retries in one iteration of the event loop. If that takes `--failure-timeout`, `storage.getHealth` reports a stalled disk.
Attempts that time out meanwhile are retried, and add more scans. A profile of the new primary has 79% in `findLoggedWrites`.

**Steps.**
1. Start three nodes and eight gateways. Create `scans` with one shard, and an idle index.
2. Saturate `scans` with single writes from 16,000 connections (`syncset bench`), about 100,000 writes/s on 12 cores.
3. Kill the node of its primary.

**Expected.** Writes resume in well under a second, and every retry gets its outcome.

**Got.** The shard acknowledges almost nothing for 6 to 10 s, and writes to the idle index wait over a second. In the longest run, thousands of writes got 500 `write_outcome_unknown_exception`,
and both survivors were `declared degraded ... has a stalled disk`. With 6,000 connections and three gateways, the stall is 2.5 s. The cost is the product of the write rate and the requests in flight, so a small machine may not show it.

**Repeated.** 4 of 4 runs on 12 cores: the longest write took 10.1, 5.7, 7.6 and 7.5 s.

**Control.** `--control` kills a replica instead, so no request is retried: the longest wait is under a second, and no write gets 500.

**Suggested fix.** Search the history once per lookup job for all of its retries, or keep the range of request numbers per origin with each block, so that a search skips old blocks.
