# A retried group answered an update from a key that had expired since

**Found by** the simulator, at seeds 24749, 57431 and 90084.

**How it showed.** A retried update in a logged group got "missing", although its document existed when the group was applied.

**Cause.** [The earlier fix](group-retry-after-purge.md) asked whether a record newer than the group had been removed. An expiry after the group removes older records.

**Fix.** A key without a record may have changed if the shard has ever removed one.

**Test.** `TestFixedBugsStayFixed` has the three seeds, which failed before the fix.

**Cost.** On such a shard, a group's update of a missing document gets 503 instead of 404 if a failover makes it retry.

From cluster version 4 on, [the first result is stored](retried-update-fails-in-applied-group.md), so this rule and its cost apply only before the finalization.
