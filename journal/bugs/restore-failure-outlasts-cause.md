# A recovered restore is reported as failed until it ends

**Found by** a model-run test of the operator's tools, on `99148f8`.

**Trigger:** The S3 key is revoked for about 20 s during a restore, and then replaced.

**Effect:** 90 s later, with 33 of 40 shards serving and the rest downloading, `status` still says that the restore has failed with `InvalidAccessKeyId`: "Remove the cause, or delete the index". That deletion would discard any writes that the serving shards have acknowledged. The restore ends without another action.

**Cause:** `reportRestores` (`core/cluster/backup.go`) sets `Index.Restore.Failure`, and nothing clears it before the last shard ends.

**Repeated:** 3 of 3; the control exits 0.

**Fix.** From cluster version 4 the copy withdraws its failure: when it reads the manifest again, if that had failed, and otherwise when it has downloaded a table or the shard. The end of the shard's restore clears it too, in case that node has restarted or left.

**Rejected.** Clearing only at the shard's end. The last copy to report is also the last in the queue for a slot.

**Test.** `TestRestoreFailuresAndExclusions`, `TestRestoreWithdrawsItsFailure`.

**Cost.** New fields in `RestoreReport` and `IndexRestore`. The index holds one failure, so that of another copy is absent until its next report, about a minute later.
