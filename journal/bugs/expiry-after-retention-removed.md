# Documents are deleted after an acknowledged `retention: null`

**Found by** a model-run test of the core, on `99148f8`.

**Trigger:** Two of a shard's three nodes crash, and documents reach their retention during the outage. The operator sets `retention: null` (`--longer`: `90d`) and `deletion_protection: true`, and gets `acknowledged: true`. The two nodes then start.

**Effect:** 10 s after the acknowledgement, linearizable reads return all 100 documents. Once the replicas return, 0 remain, with green health. Expected: documents that are readable after the acknowledgement stay.

**Cause (from reading):** `expireDuePartitions` (`internal/core/replication/retention.go`) logs `OperationExpirePartitions` even if `hasEnoughHealthyMembers` is false. The entry stays uncommitted for the whole outage, and reads ignore it. `handlePutSettings` neither waits for nor cancels it, so it commits under settings that forbid it.

**Repeated:** 3 of 3 (one with `--longer`). **Control:** without the crash, the documents expire before the change and none after it: 0 of 2.

**Fix:** A primary without enough healthy members logs no expiry. One that was logged before the primary noticed the failure cannot be revoked, because a replica may have it. If the retention is then raised or removed, reads wait until that entry commits, as they do for an inherited expiry.

**Tests:** The scenarios `retention_removed_during_outage` and `retention_removed_beside_uncommitted_expiry`, which both fail without the fix. The script that showed the bug now keeps all 100 documents.

**Cost and limits:** Expiry is delayed while a shard refuses writes for lack of copies. In the second case the shard also refuses reads until the outage ends, and the documents of that entry still expire. The settings request does not wait for the primary to receive the new state.
