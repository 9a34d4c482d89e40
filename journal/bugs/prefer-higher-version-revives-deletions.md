# `--prefer-higher-version` stored salvaged lines over purged deletions

**Found by** a model-run test of the manual's procedures on real processes.

**How it showed.** After `accept-data-loss`, clients deleted 50 documents, and the tombstones were purged. The import brought all 50 back, and exited with 0.

**Cause.** That of [the tail's conflicts](conflict-import-revives-deleted.md): the second write bypassed the primary's check for purged keys.

**Fix.** [The primary decides each line once](../imports-decided-once.md).

**Test.** `TestModelOfTheProceduresReplacesNoLaterWrite`, with the mutation "compare a version with no record".
