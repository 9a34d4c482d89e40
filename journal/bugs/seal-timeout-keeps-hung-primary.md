# A replica with slow syncs never replaced a hung primary

A model-run test of the protocol delayed every sync by 250 ms, and then hung the primary's disk in a shard with one replica. Every write got 500 for the whole
run.

**Cause.** A node that a shard needs for `min_in_sync_copies` stays up, and a shard whose primary is up could stay sealed for only 200 ms. The replica answers a
seal after syncing its log, which took longer. The leader voided the seal, and retried with the same timeout.

**Fix.** For a primary with a stalled disk, which commits nothing anyway, the timeout starts at two failure timeouts. For that and for an isolated primary, it
doubles with each failed attempt, up to eight failure timeouts. A reply waits for at most two log batches of two syncs each, and a sync that exceeds the failure
timeout counts as a stall itself.

**Test.** `TestSlowSealRepliesStillReplaceADegradedPrimary` delays the replies by 2 s, for both kinds of primary. It failed without the fix.

**Cost and limits.** If no replica ever answers, such a shard is sealed, and refuses reads, for up to 4.8 s at a time instead of 200 ms. No format or protocol
changes.
