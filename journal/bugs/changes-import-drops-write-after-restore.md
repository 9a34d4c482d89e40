# The import of a change file dropped a write that followed a restore

**Found by** a model-run test of the API and the import, on real processes.

**How it showed.** The file had a mistake at version 3, and after the restore a void at version 2. The void counted as superseded, and the import exited with 0.

**Cause.** A line with a lower version and a lower `_seq_no` was taken for a repetition after a kill, but a restore uses both again.

**Fix.** A repetition is always followed by the key's latest change. Such a line is now superseded only if a later line has the higher version, and is otherwise rejected.

**Test.** `TestChangeAfterARestoreIsNeverSupersededSilently`.
