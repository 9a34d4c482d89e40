# Before finalization, a reread missed a purged deletion

**Found by** a model-labelled review, and reproduced by a model-run test. At cluster version 2, a consumer resumed after a recovery and kept a deleted
document.

**Cause.** Without the shard's last `seq_no`, the `resume_cursor` was the zero cursor, which ignores every purge.

**Fix.** It now continues after the first no-op, as at version 3, and ignores no purge.

**Test.** The case `no progress` of `TestRewindCursorIgnoresOnlyTombstonesWhoseEffectTheReaderHas`, which I saw fail without the fix. It had expected
the zero cursor.

**Cost.** At version 2, `purged` follows `restored` if the shard has ever removed a record.
