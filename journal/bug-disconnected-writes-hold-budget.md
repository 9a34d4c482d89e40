# Disconnected writes held the whole request budget

**Found by** a model-run test of the limits. 286 KB of requests made a node refuse everything, while it reported ready.

**Cause.** `wait_for_active_shards` waited until the timeout with the body reserved, even for more copies than the index has.

**Fix.** A count above the configured copies gets its 503 at once. Any other such wait ends when the client disconnects.

**Test.** `TestWriteDoesNotWaitForUnconfiguredCopies` failed without the fix. The disconnection has no test of its own.

**Cost and remaining work.** A write no longer waits for a later increase of `number_of_replicas`.
