# Slices beyond the number of shards were not empty

**Found by** a model-run test of the clients.

**How it showed.** The three shards of a cluster's second index appeared in slices 4 to 6 of 8. A reader of all slices got every document.

**Cause.** `planReads` divided the cluster-wide shard id, and not the shard's number in its index.

**Fix.** Dividing the number is one line, but during a rolling upgrade two slices of one reader would then use different rules, and omit whole shards. A switch at
`finalize-upgrade` has the same flaw for a reader that is running. So the rule is a property of the index, `slices_by_shard_number`, which is set at its creation or restore from cluster version 4 on.

**What remains.** An older index keeps the old rule, since no moment is safe for a change: scrolls have no state on the server and never expire.

**Elsewhere.** `preference=_shards:` and the feed already use the number in the index.

**Test.** `TestSlicesBeyondTheShardCountAreEmpty` found 0 of 120 hits without the fix.

**Cost.** One field of the cluster state, in version 4. A scroll over many indices of few shards uses fewer slices than before.
