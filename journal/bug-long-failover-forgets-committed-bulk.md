# A failover of over a minute gives 500 to stored items of a large `_bulk` (open)

**Found by** a model-run test of the fixes. The primary and the controllers crashed between the two rounds of a `_bulk` of 3,000 items with `timeout=5m`, and returned after 125 s.
All items were stored, but 1,976 got 500. After 10 s, all got 201. It is new with [commit records](bug-crash-after-commit-suppresses-alarm.md).

**Cause.** Replicas now apply a write before it is acknowledged, which moves its request id from the log's tail to the request history. After 60 to 120 s without an entry,
that history shrinks to 1,024 writes. The answer is true, since 500 means an unknown outcome. The default timeouts end a request before the history shrinks.

**Not fixed.** A replica cannot tell an idle primary from a dead one. Keeping the history for the longest `timeout`, 10 minutes, would hold the memory of each burst
ten times as long, for every shard of a sequence of imports. That was not attempted.

**Test.** `tests/knownbugs/testdata/gaps/long-failover-forgets-committed-bulk/repro.py` is expected to fail.
