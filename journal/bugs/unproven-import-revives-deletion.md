# The import of unproven writes undid a later deletion

**Found by** a model-run test of the manual's procedures on real processes.

**How it showed.** The runbook's `import --keep-existing` stored an unproven version 200 over an acknowledged deletion at version 300. Its only way to apply updates, `--replace-existing`, overwrote every later write.

**Cause.** An unconfirmed line had no origin, so it could only be forced, and a forced create replaces any tombstone.

**Fix.** `salvage` gives such a line the origin of its uncommitted entry. `--keep-existing` merges salvaged lines, and the runbook uses `--include-unconfirmed`, which also applies the updates and deletions that no later write follows.

**Test.** `TestUnconfirmedLineReplacesNoLaterRecord` and `TestModelOfTheProceduresReplacesNoLaterWrite`.
