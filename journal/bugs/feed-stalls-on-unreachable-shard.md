# Without a majority, a dead primary stopped the whole feed

**Found by** a model-run test of the clients. The feed returned 0 of 175 writes that healthy shards had acknowledged.

**Cause.** No leader could mark the node as down, so its shard took the whole timeout of every request, as in [the case of an uncommitted
no-op](feed-blocked-by-one-shard.md).

**Fix.** The same fix covers it.

`syncset changes` had the same mistake: a range kept one of the 16 permits for catching up during all its retries. It now releases the permit at its
first failure.

**Test.** `TestUnreachableShardDoesNotBlockTheFeed` and `TestFailingRangesDoNotBlockTheOthers`, which I saw fail without the fix.

**Cost.** After an outage, the command can hold one page of every range at once.
