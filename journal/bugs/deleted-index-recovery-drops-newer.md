# The deleted-index procedure dropped later writes

A model-run test of backups found it. A write to the recreated index was counted as superseded by the snapshot's older document, and the import exited with 0.

**Cause.** The recreated index starts each key at version 1, and the import compared that with the restored version.

**Fix.** The procedure uses `import --replace-existing`, which writes with `version_type=force`. The plain import of the manual of `99148f8` now rejects a line, by its number and with exit status 1,
if its key holds a different document that is unchanged since the restore, and whose higher version is no timestamp.

**Why the plain import cannot store the line.** The snapshot has version 2. In one run a client then writes a new state, which gets version 1. In another, a scanner retries its old state with
the external version 1. The two exports are equal byte for byte, and the line must win in the first run and lose in the second. `99148f8` also promises that an import replaces a document only by a higher version.

**Tests.** `TestRecoveryFromMistakes` runs the manual's commands. `TestPlainImportIntoARestoredIndexDropsNoLineSilently` runs the earlier ones, and fails if the line counts as superseded.

**Cost.** The flag needs the role `admin` and cluster version 3. Writers stay stopped until the import ends. Outdated lines of an old export are rejected too, where they were superseded.
