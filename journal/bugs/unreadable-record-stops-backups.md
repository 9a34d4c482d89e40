# One unreadable record of an old snapshot stops all new snapshots, and that snapshot cannot be deleted

**Found by** a model-run test of the backups, on `99148f8`.

**Cause:** `internal/backup/repository/snapshots.go` `readSnapshot` tolerates only `ErrCorrupt`. `StartSnapshot` reads every record, and a deletion first reads the snapshot's own.

**Steps:** The S3 mock answers 500 to each GET of one old snapshot's `.start`. List the snapshots, take a new one, and delete the old one.

**Expected:** 200 for each, as with a missing record.

**Got:** 500 for each. The same happened once with 403.

**Repeated:** 3 of 3.

**Control:** With the record removed instead, all get 200; exit 0.

**Fix.** `readOptionalJSON` blames the object if the location's marker can be requested and the record then fails once more. Such a snapshot is treated like one with a corrupt record: it is no parent, no policy deletes it, and cleanups refuse to run until it is readable or deleted.

**Rejected.** Tolerating every error would list all snapshots as failed during an outage. The coordinator's `FindSnapshot` stays strict, or a read error would end a running snapshot.

**Elsewhere.** The adoption of files read the same result record, and failed the upload.

**Test.** `TestUnreadableRecordBlocksOnlyCleanups`. `TestRefusalOfAllReadsFailsTheListing` guards the limit of the fix.

**Cost.** Each listing waits 10 s for a record that answers 500. A complete snapshot is listed as `FAILED` while its record is unreadable.
