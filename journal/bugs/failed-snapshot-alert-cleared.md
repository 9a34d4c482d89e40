# Deleting one failed snapshot clears the alert of another

**Found by** a model-run test of the backups, on `99148f8`.

**Cause:** `internal/core/cluster/snapshots.go` `recordSnapshotResult` merges failures into one `FailedTask`, and `deleteSnapshots` clears it whole.

**Steps:** Fail a snapshot of `scans`, and then one of `logs`. Delete the second.

**Expected:** The problem stays, because `scans-1` is neither deleted nor covered.

**Got:** `status` has no problem and `syncset_cluster_backup_failed` is 0, while the only snapshot of `scans` is FAILED.

**Repeated:** 3 of 3.

**Control:** With the failures in the other order the problem stays; exit 0.

**Fix.** From cluster version 4 the repository's record keeps up to four failures separately, and a deletion or a complete snapshot is applied to each. Beyond that the two oldest are merged, and only complete snapshots end the merged one.

**Test.** `TestDeletionEndsOnlyItsOwnFailure`.

**Cost.** The new field `Repository.earlier_failed_tasks`. `status` lists up to four failures per repository. Before `finalize-upgrade` the bug remains, because all controllers must compute the same state.
