# A deleted snapshot returns after a change of the rate limit

**Found by** a model-run test of the operator's tools, on `99148f8`.

**Trigger:** S3 refuses a snapshot's deletion, whose 500 says that it "is retried". Before a retry succeeds, the operator changes a setting of the same location.

**Effect:** The snapshot is 404 after the deletion, and then `SUCCESS` again, with no problem in `status`. Its documents stay in the bucket.

**Cause:** `replaceRepository` (`httpapi/snapshots/repositories.go`) deliberately drops `DeletingIds` after a failure, but also when the bucket and path are unchanged.

**Repeated:** 3 of 3; the control exits 0.

**Fix.** A change that keeps the bucket and path keeps the pending deletions. One that makes the repository read-only gets a 409 meanwhile. Only another location, or unregistering, abandons them, as the manual now says.

**Test.** `TestSnapshotIsStoppedAndStaysDeletedDuringAnOutage`.

**Cost.** None.
