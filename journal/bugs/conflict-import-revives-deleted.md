# The import of a tail's conflicts revived a deleted document

**Found by** a model-run test of the manual's procedures on real processes.

**How it showed.** The new site deleted a key at version 9, and purged the tombstone once the tail had ended. `import --prefer-higher-version` then stored version 7.

**Cause.** The importer sent the conflicting line again as an external write, which nothing refuses under a key without a record.

**Fix.** [The primary decides each line once](../imports-decided-once.md). A key without a record has no version to compare, so the line is listed.

**Test.** `TestModelOfTheProceduresReplacesNoLaterWrite`, with the mutation "compare a version with no record".
