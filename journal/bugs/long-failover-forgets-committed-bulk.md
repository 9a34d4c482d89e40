# A failover of over a minute gave 500 to stored items of a large `_bulk`

**Found by** a model-run test of the fixes. The primary and the controllers crashed between the two rounds of a `_bulk` of 3,000 items with `timeout=5m`, and returned after 125 s.
All items were stored, but 1,976 got 500. After 10 s, all got 201. It is new with [commit records](crash-after-commit-suppresses-alarm.md).

**Cause.** Replicas now apply a write before it is acknowledged, which moves its request id from the log's tail to the request history. After 60 to 120 s without an entry,
that history shrinks to 1,024 writes. The answer is true, since 500 means an unknown outcome. The default timeouts end a request before the history shrinks.

**Wrong guess.** An earlier version of this entry said that a replica cannot tell an idle primary from a dead one. It can ask the control plane: a failover is long only while there is no leader, or while the state shows a member as down.

| Option | Verdict |
|---|---|
| Keep every history for the longest `timeout`, 10 minutes | It holds the memory of each burst ten times as long, for every shard of a sequence of imports |
| Share a budget among a node's idle histories | An outage makes all shards idle at once, so each gets little more than today |
| The primary tells its replicas when to shrink | It needs a new message field, and a primary that waits for a removal must not shrink either |
| Shrink after two scans, 30 s apart, at which a barrier was confirmed and the shard was unchanged with all members started | Chosen. A healthy shard releases its memory after 60 to 90 s, and any other after 10 minutes |

One scan is not enough, because a leader that was just elected still lists the dead primary as alive. The cost is at most one barrier per node every 30 s.

**Tests.** The scenario `retry_after_long_failover` and `TestIdleHistoryWithoutALeaderOutlastsTheLongestTimeout`. [The early 500 during a backlog](backlog-restart-gives-early-500.md) has the other cases of this kind.
