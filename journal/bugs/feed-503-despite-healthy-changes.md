# The feed returned 503 while healthy shards had changes

**Found by** a model-run test of the core. With one shard down, a poll returned 503 six seconds after a healthy shard had acknowledged a write.

**Cause.** If the available shards have no change, [the unavailable ones get the remaining timeout](feed-blocked-by-one-shard.md). That read blocked, and no pass followed it.

**Fix.** The read runs on its own goroutine. A notice of an available shard abandons it and repeats the pass, and the unavailable shards keep their first deadline. An abandoned read is detached from the request's memory budget,
and the data plane ends it like that of a disconnected client.

**Not chosen.** One more pass before the 503 would keep the lag of a whole timeout. Shorter reads would starve a slow shard.

**Elsewhere.** A request with `wait` already watches for notices while it waits. `start=now` needs every shard.

**Test.** `TestChangeEndsTheWaitForAnUnreachableShard` fails without the fix.

**Cost.** A read is abandoned only after 250 ms, which bounds their number. During an outage, a poll without `wait` can get a change that much later.
