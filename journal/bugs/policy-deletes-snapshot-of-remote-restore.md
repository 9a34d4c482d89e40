# A policy deleted the snapshot that a read-only cluster was restoring

**Found by** a model-run test of the operator's tools. 22 of 24 shards stayed red, and `status` said "snapshot is corrupt: file does not exist".

**Cause.** A policy knows only its own cluster's restores, and a read-only cluster cannot leave a lease in the repository.

**Fix.** A download that misses a file looks for the snapshot's deletion marker, and fails at once with that cause. The procedure restores a snapshot that was taken by hand, which no policy deletes. The script gained that step, and requires the true cause without it.

**Test.** `TestRestoreNamesASnapshotThatAnotherClusterHasDeleted`.
