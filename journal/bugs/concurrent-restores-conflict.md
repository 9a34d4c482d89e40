# Concurrent restores ran one at a time

A model-run test of the backup fixes found it. With a policy and 200 ms of S3 latency, 120 requests took 74 s, and 4 s on `99148f8`.

**Cause.** Each restore raised `SnapshotDeletionCount`, so every other request listed the repository again.

**Fix.** A policy's deletion names the newest restored index that it knows, and a newer one refuses it. A restore leaves the count alone.
A first attempt raised the count only if no restore of the snapshot ran. Small restores ended too soon for that to help.

**Test.** `TestRestoreRefusesNoOtherRestoreOrLaterDeletion`. It failed with the increment put back.

**Cost.** The field `SnapshotDeletion.last_restored_shard_id`, from cluster version 4.
