# A snapshot with a corrupt start record cannot be deleted by its listed name, and blocks all cleanups

**Found by** a model-run test of the backups, on `99148f8`.

**Cause:** `internal/backup/repository/snapshots.go` `readSnapshot` lists it under its id, but `ListSnapshots` finds a name by `getIDPrefix(name)`, a hash of the original name. `garbage.go` `loadRecords` refuses to run until it is deleted.

**Steps:** Flip one bit of `snapshots/ID.start`. DELETE another snapshot, and follow the error's instruction `delete snapshot [ID] first`.

**Expected:** 200, and the cleanup continues.

**Got:** 404 `snapshot_missing_exception`. Other deletions and `_cleanup` get 500 and free no space. The undocumented `DELETE /_snapshot/backups/ID,ID` works.

**Repeated:** 3 of 3.

**Control:** Without the flipped bit all get 200; exit 0.

**Fix.** A name that matches no snapshot, and has the form of an id, is looked up as an id. It matches only a snapshot that is listed under it. Listings, status and deletions share this lookup.

**Test.** `TestSnapshotIsFoundByItsListedName`.

**Cost.** None.
