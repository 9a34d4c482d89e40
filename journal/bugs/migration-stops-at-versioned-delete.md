# The copy of a migration could not finish after a dual writer deleted a document

**Found by** a model-run test of the connectors. Step 3 failed on each repetition, although the clusters were equal.

**Cause.** The import counted a line as superseded by a live document with a higher version, but rejected it for a tombstone with one.

**Fix.** The guide passes `--prefer-higher-version`, with which such a tombstone supersedes the line. Its writers set the versions, or are paused.

**Test.** `TestMigrationFinishesAfterADualDeletion` runs the guide's command, and fails without the fix.

**Cost.** None.
