# One unreadable record of an old snapshot stops all new snapshots, and that snapshot cannot be deleted

**Found by** a model-run test of the backups, on `99148f8`.

**Cause:** `internal/backup/repository/snapshots.go` `readSnapshot` tolerates only `ErrCorrupt`. `StartSnapshot` reads every record, and a deletion first reads the snapshot's own.

**Steps:** The S3 mock answers 500 to each GET of one old snapshot's `.start`. List the snapshots, take a new one, and delete the old one.

**Expected:** 200 for each, as with a missing record.

**Got:** 500 for each. The same happened once with 403.

**Repeated:** 3 of 3.

**Control:** With the record removed instead, all get 200; exit 0.

**Open.** No fix has been tried yet. `tests/knownbugs/testdata/backup/unreadable-record-stops-backups/repro.py` is expected to fail.
