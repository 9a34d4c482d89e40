# `salvage` dropped acknowledged deletions

**Found by** a model-run review, and reproduced in the tests of two runbook procedures. After "Damaged copies", a late write with an older external version brought a deleted document back.
After a recovery of diverged histories, the import restored a kept copy's writes but not its deletions, which `discard-kept-copies` then removed for good.

**Cause.** A tombstone only suppressed its document's line.

**Fix.** A tombstone gets a line with `"_deleted":true`, its version and `_max_primary_term`. The import sends a delete with the same conditions as for a document, so a client's later write stays.
A line without `_max_primary_term` is no deletion, because other stores have documents with `_id` and `_deleted`. The line has no `_source`, so an earlier release's import rejects it.

**Elsewhere.** `export` has no deletions either, as documented. It is no backup, and its procedures only add documents.

**Tests.** `TestSalvageProcedureKeepsLaterWrites` and `TestRecoveryOfDivergedHistoriesKeepsTheWritesOfBoth`, both seen to fail without the fix, and `TestSalvagedDeletionReplacesOnlyAnEarlierDocument`.

**Cost.** A program that reads a salvaged file meets lines without `_source`. An imported tombstone starts a new `--tombstone-retention`.
