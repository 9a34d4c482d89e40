# Timeouts of `_bulk` on an unavailable shard pace an overloaded node's new connections (open)

**Found by** [a model-run test](../tests/speed-work.md). Established connections are not affected.

**Trigger.** Clients abandon `_bulk` requests that wait for an unavailable shard, while the node is overloaded for another reason.

**Cause.** [The admission queue](../connection-admission.md) ignores responses with 503 or 504, because fewer connections do not shorten a wait for a shard. A `_bulk` has the status 200 even if its items have timed out, so it counts as slow.
The node then admits 100 connections per second, most of which go to the clients that time out.

**No fix was attempted.** The handler could tell the listener that an item has waited for an unavailable shard.

**Test.** `tests/knownbugs/testdata/gaps/bulk-timeouts-pace-connections/repro.py` is expected to fail. In two runs, five of six bursts of new connections were served at 26 to 79 per second, and one at 322. With `--control`, which writes single documents, all were served at over 2,600.
