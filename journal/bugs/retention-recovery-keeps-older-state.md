# The retention procedure kept a stale state

A model-run test of the backup fixes found it. A late scan stored external version 1000 after 2000 had expired, and the procedure kept it. That of `99148f8` did not.

**Cause.** `--keep-existing` ignores versions, although external ones stay comparable.

**Fix.** For external versions, the procedures add an import without the flag.

**Test.** `TestRecoveryFromMistakes` runs the added script. Only the finder's script was seen to fail without it.

**Cost.** A version that was lowered with `version_type=force` since the snapshot must be lowered again. The import cannot tell it from a late scan.
