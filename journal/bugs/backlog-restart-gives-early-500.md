# A restart during a bulk backlog gave 500 long before `timeout`

**Found by** a model-run stress test. With 200 clients that sent `_bulk` requests with `timeout=60s`, one node's restart gave 500 to 47 to 204 items after about 6 s. None of them was stored.
The later items of their shard got a 503 that blamed the timeout.

**Cause.** A copy remembers requests for 2 to 4 s, and per sender the highest number that it has forgotten. It answers a retry at or below that number with "unknown".
Four things let that happen to a request that was still being retried.

| Case | Fix | Test that fails without it |
|---|---|---|
| A batch was numbered before it waited for credit, or kept its number through refusals | Each attempt gives a new number until one goes unanswered. The attempt's own number serves, so a request needs one increment fewer | `TestBatchIsNumberedWhenItIsSent`, `retry_after_backlog` |
| The retry of an unanswered batch waited for credit behind every batch of an older call | It goes to the front of the queue | `TestBatchInDoubtKeepsItsNumberAndPrecedesOlderCalls` |
| [The history shrank during a long failover](long-failover-forgets-committed-bulk.md) | It shrinks only while the shard can acknowledge writes | `retry_after_long_failover` |
| The sender was cut off while others wrote | Up to 1,024 writes of senders without a recent write stay | `retry_after_partition` |

The 503 of an item that was never sent now says so. Sending such items would be safe for the shard, but the client's retry of the unknown item could then overwrite a later item of the same key.

| Rejected option | Why |
|---|---|
| Number a batch at its first attempt only | A batch that is refused for some seconds still has an old number |
| Let an unanswered batch skip the credits | A stalled shard collects one window of them every 200 ms, and they would all be sent at once |
| Each entry carries its sender's lowest unfinished number, and copies forget only below that | It is exact, but adds bytes to every entry and bookkeeping per shard to every request. An idle sender never raises the number, so a bound on memory is still needed |
| Search the log on disk for a forgotten request | No index maps a `config_version` to a `seq_no`, and the log may be trimmed or erased |

**What remains.** The memory is bounded, so a true "unknown" can still precede the timeout: if a lost reply is followed by a partition of the sender for over 2 s, and silent senders have more than 1,024 writes on that shard,
or if the retry reaches a copy that has just restarted or joined and the write is not among the last 1,024.
[A later test](../tests/request-and-merge-fixes.md) reached the first case with ordinary `_bulk` requests, and its limit now grows to 65,536.

**Cost.** No message or entry changes. Once per generation, which is at least 1,024 writes and 2 s, a copy looks up the sender of each write that it forgets. It can hold 1,024 more writes, about 70 KiB.
Recording one write took these times on a busy machine, in four alternating runs with generations of 1,024 writes:

| Senders | Before | After |
|---|---|---|
| 6 | 40 to 49 ns | 60 to 72 ns |
| 150 | 41 to 51 ns | 69 to 86 ns |
| 1,000 | 44 to 56 ns | 87 to 107 ns |

A first version also removed silent senders' writes once a higher number was forgotten. That took 195 to 260 ns with 1,000 senders, and was dropped.

**Mutations.** The simulator detects a new number for an unanswered batch (seed 2), silent senders' writes that are dropped unmarked (seed 3) or not searched, and the reversal of each fix that has a scenario.
