# Disconnected writes held the whole request budget

**Found by** a model-run test of the limits. 286 KB of requests made a node refuse everything, while it reported ready.

**Cause.** `wait_for_active_shards` waited until the timeout with the body reserved, even for more copies than the index has.

**Fix.** A count above the configured copies gets its 503 at once. Any other such wait ends when the client disconnects.

**Test.** `TestWriteDoesNotWaitForUnconfiguredCopies` failed without the fix. `TestDisconnectedWriteReleasesItsMemory` failed when the wait ignored the disconnection.

**Cost and remaining work.** A write no longer waits for a later increase of `number_of_replicas`.
A later test showed two cases that remain: a write that waits for an unavailable shard, and a client that sends another byte before it disconnects.
Both keep their memory until their `timeout`.
