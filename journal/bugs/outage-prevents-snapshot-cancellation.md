# During an S3 outage, a running snapshot cannot be stopped

**Found by** a model-run test of the operator's tools, on `99148f8`.

**Trigger:** S3 answers 503 while a snapshot runs.

**Effect:** Deleting the snapshot gets 500. Changing or unregistering the repository gets 409. By the code, that lasts until the snapshot fails after 30 minutes. So the operator cannot free the slots of `repository-outage-blocks-other-repository` either.

**Cause:** `deleteSnapshots` (`httpapi/snapshots/deletion.go`) resolves the name through the repository, although the task in the cluster state has both the name and the id.

**Repeated:** 3 of 3; the control exits 0.

**Fix.** Names of running snapshots are resolved in the cluster state. The deletion commits and stops the uploads. The response is still a 500 that says that the deletion is retried, since the location has not recorded it.

**Test.** `TestSnapshotIsStoppedAndStaysDeletedDuringAnOutage`.

**Cost.** None.
