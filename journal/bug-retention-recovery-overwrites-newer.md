# The shortened-retention procedure overwrote newer writes

A model-run test of backups found it. A document that was written after the expiry was replaced by the snapshot's older one, and the import exited
with 0.

**Cause.** The import let the higher `_version` win. A version starts again at 1 after an expiry, and `force` lowers it, so the two could not be
compared.

**Fix.** The procedure uses `import --keep-existing`. It sends `create` with `version_type=force`, which in one step refuses an existing document and
sets the version. A `create` followed by a second write for the version was rejected in design, because a client's write could fall between the two. A
plain import still compares versions, which a migration needs.

**Test.** `TestRecoveryFromMistakes` runs the manual's commands with later writes present, and failed with the earlier commands.

**Cost.** The API accepts one more combination. It needs the role `admin` and cluster version 3.
