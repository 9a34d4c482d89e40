# A recovered restore is reported as failed until it ends

**Found by** a model-run test of the operator's tools, on `99148f8`.

**Trigger:** The S3 key is revoked for about 20 s during a restore, and then replaced.

**Effect:** 90 s later, with 33 of 40 shards serving and the rest downloading, `status` still says that the restore has failed with `InvalidAccessKeyId`: "Remove the cause, or delete the index". That deletion would discard any writes that the serving shards have acknowledged. The restore ends without another action.

**Cause (from reading the code):** `reportRestores` (`core/cluster/backup.go`) sets `Index.Restore.Failure`, and nothing clears it before the last shard ends.

**Repeated:** 3 of 3; the control exits 0.

**Open.** No fix has been tried yet. `tests/knownbugs/testdata/operations/restore-failure-outlasts-cause/repro.py` is expected to fail.
