# After a recovery of diverged histories, an import could undo a write of the followed history

**Found by** a model-run test of the fixes. Both histories changed one key, and the rejected one reached a higher internal version. After `recover-cluster --accept-data-loss`,
the import of its salvage replaced or deleted the followed history's document, and exited with 0. The replacement is in `99148f8`; the deletion came with [salvaged deletions](salvage-omits-deletions.md).

**Cause.** `_max_primary_term` was the record's own term, and the two histories number their terms independently. One of them can also stay in the last common term.

**Fix.** `salvage` reads the last recovery from the node's saved state. A record from before it gets `"_max_primary_term":1` and, as `_max_seq_no`, the last position that its copy has in term 1,
or -1. That term has one primary in all histories, so those positions are common. The import replaces nothing after them, except a document with a lower timestamp. It still stores missing keys and skips identical documents.

**Rejected.** Picking the later write is impossible, because a record has no time. The last common term would reject fewer lines, but no disk has it: term origins leave with the log, and the recovery
replaces the node's state. A new field in the shard would need cluster version 4, and would miss a diverged node that is down during the recovery.

**Elsewhere.** The rule covers every identifier gap, whether or not the recovery saw a divergence. `accept-data-loss` alone starts a higher term, so its lines are unchanged.

**Tests.** `TestRecoveryOfDivergedHistoriesKeepsTheWritesOfBoth` and `TestLineFromBeforeARecoveryReplacesOnlyTheFirstTermOfItsCopy`, both seen to fail without the fix.

**Cost.** The limit is conservative. An update or deletion of a document that was written after term 1 is rejected even if only the salvaged copy changed it, also if that copy was merely damaged or missing
in the recovery. [An attempt to narrow that](missing-copy-import-rejects-updates.md) was undone. The operator imports such lines with `--replace-existing`. A timestamp does not replace a tombstone after the limit, as with later terms.

**Limit.** A directory whose node never joined the recovered cluster has no record of the recovery, so its lines have only their own terms. The runbook says to join first.
