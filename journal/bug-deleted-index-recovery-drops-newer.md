# The deleted-index procedure dropped later writes

A model-run test of backups found it. A write to the recreated index was counted as superseded by the snapshot's older document.

**Cause.** The recreated index starts each key at version 1, and the import compared that with the restored version.

**Fix.** The procedure uses `import --replace-existing`, which writes with `version_type=force`. Where documents change only with external versions,
those do compare, and the manual keeps the plain import. An export does not say which kind a version is, so the tool cannot choose.

**Test.** `TestRecoveryFromMistakes` runs the manual's commands with later writes present, and failed with the earlier commands.

**Cost.** The flag needs the role `admin` and cluster version 3. Writers stay stopped until the import ends.
