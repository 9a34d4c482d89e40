# After a failover, the import of a restored index revived a deleted document

**Found by** a model-run test of the imports on real processes.

**How it showed.** A promoted standby deleted a document and purged its tombstone. The procedure for a shortened retention, with a snapshot of the former site, stored it again and exited with 0.

**Cause.** A purge counted only if the shard's own log had the line's entry. A standby, and an empty primary with salvaged records, have the document without that entry.

**Fix.** `mayLackLaterTombstone` counts every purge after the common entries, the purges of merged copies, and a standby's first copy, which omits what its source has purged.
A seeded standby shares the snapshot's entries and gets every later deletion, so it keeps the exact rule.

**Test.** `TestModelOfARestoredImportAllowsForUnknownRepairsAndPurges`, and `TestModelOfTheProceduresReplacesNoLaterWrite`, whose check had the same gap as the code. The old rule is a mutation.

**Cost.** Such a shard rejects every missing document of a foreign snapshot, and the operator needs `--keep-existing`. A standby could avoid that only if pages carried the source's purge horizon.
