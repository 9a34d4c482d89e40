# Timeouts of `_bulk` on an unavailable shard paced an overloaded node's new connections

**Found by** [a model-run test](../tests/speed-work.md). Established connections are not affected.

**Trigger.** Clients abandon `_bulk` requests that wait for an unavailable shard, while the node is overloaded for another reason.

**Cause.** [The admission queue](../connection-admission.md) ignores responses with 503 or 504, because fewer connections do not shorten a wait for a shard. A `_bulk` has the status 200 even if its items have timed out, so it counts as slow.
The node then admits 100 connections per second, most of which go to the clients that time out.

**Fix.** A response with an item of status 503 or 504 is ignored too.

**Test.** `TestTimeoutsThatNoQueueCausesPaceNoAdmission`. On real processes, five of six bursts of new connections had been served at 26 to 79 per second. After the fix, three of three were served at over 2,400.
