# A failover during a deletion removed both replacements of a damaged file

**Found by** a model-run test of snapshots. A snapshot that two later uploads had repaired was listed as `SUCCESS`, and its restore failed with "snapshot is corrupt".

**Cause.** A cleanup kept one replacement, chosen by the order of a map. A former coordinator's late deletions and its successor's could remove one each, against the rule that a file found unused stays unused.

**Fix.** A cleanup keeps every replacement while a live manifest lists the damaged file. That also protects a running restore.

**Test.** `TestCleanupKeepsEveryReplacementOfABadFile`.
