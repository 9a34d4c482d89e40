# The procedure for a shortened retention revived intended deletions

**Found by** a model-run review of the other imports.

**How it showed.** The manual copied the expired documents back with `--keep-existing`, which replaces tombstones. Without that flag, a document returned if its tombstone was purged.

**Cause.** A restored line was stored under every key without a document, and lines of version 1 had no origin.

**Fix.** The procedure uses no flag. Every unchanged document of a restored index has an origin, and its line is listed if the shard has purged a deletion that followed the snapshot.

**Test.** `TestPlainImportOfARestoredIndexRevivesNoPurgedDeletion`, `TestRecoveryFromMistakes` and `TestModelOfTheProceduresReplacesNoLaterWrite`.
