# The migration's rollback skipped a key whose version was repaired

**Found by** a model-run test of the import fixes. OpenSearch kept a state with a version in the year 2100, and the rollback exited with 0. Only `compare` showed the difference

**Cause.** The feed's first run has only a key's latest record, so the import saw no lowered version, and took the higher timestamp for a later write

**Fix.** The feed's line has `_version_was_lowered`, and the import rejects such a line instead. Records have that flag from cluster version 6 on; an earlier repair is still found only by `compare`

**Test.** `TestChangeAfterARepairIsNotSupersededByTheWrongVersion` fails without the fix
