# A running restore ignores an acknowledged change of its repository

**Found by** a model-run test of the operator's tools, on `99148f8`.

**Trigger:** `max_restore_bytes_per_sec` is changed from `150kb` to `0` during a restore.

**Effect:** The change gets 200, and `GET` shows it, but 28 of 40 shards of a 20 MB index are still red after 45 s. Downloads that start later use the old rate too. Expected: the new rate, or the 409 that a running snapshot causes.

**Cause:** `IndexRestore.Repository` is a copy from the start (`httpapi/snapshots/restore.go`), and `replaceRepository` neither updates it nor checks for restores.

**Repeated:** 3 of 3; the control exits 0.

**Fix.** Each cluster state sets the rate of running downloads, and each attempt takes the registered settings, if the repository still has the restore's location.

**Rejected.** Restarting the jobs would repeat partial files, and a new job could mistake the old one's install for a loaded copy. A 409 would keep the operator from relieving a saturated link.

**Test.** `TestRestoreFollowsAChangedRate`.

**Cost.** None. A step of 128 KiB that already waits for the old rate finishes its wait.
