# The change feed returned a document after its erasure

**Found by** a model-run test. After a PUT, a DELETE and a `_forcemerge` with `"failed":0`, an earlier cursor still got the source, for about 0.4 s.

**Cause.** A primary keeps applied entries in memory for 250 to 500 ms while a consumer follows it. The erasure covered tables and log files, but not that tail.

| Option | Verdict |
|---|---|
| Delay the answer until the tail is trimmed | It depends on time, and a running lookup or a streaming follower holds the tail for longer |
| Only trim the tail at the force merge | The same two exceptions remain, and with `flush=false` the log on disk still answers |
| The feed reads no entry from before the last applied force merge | Chosen. It is one comparison with the summary, which every copy persists, so it also holds after a failover or restart |

Such a cursor gets the shard's later changes in key order, as it already did once the log was erased. The primary also stops keeping the earlier entries for the feed,
because a new copy could otherwise receive them from the tail.

**Other interfaces and caches.** Gets, searches, scrolls, exports and the feed's key order read the engine's current state, and no process keeps results between requests.
The request history has no sources or keys, and the profiler returns no heap contents. A request that began before the answer can still deliver what it has read.

**Tests.** `TestNoInterfaceReturnsADocumentAfterItsErasure` reads through each interface before and after the erasure. Without the fix only the feed failed, with and without `flush=false`.
`TestForceMergeEndsTheRetentionOfEntriesForTheFeed` covers the tail.
