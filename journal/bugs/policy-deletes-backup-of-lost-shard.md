# After accept-data-loss, the policy deletes the only backup of the lost shard

**Found by** a model-run test of the operator's tools, on `99148f8`.

**Trigger:** A shard loses its disks (the script uses no replicas). A scheduled snapshot starts and waits for it. The operator runs `accept-data-loss --allow-empty-primary`, which `status` offers and which is step 2 of "Damaged copies". Neither says to stop the policy. The policy has `max_count: 1`.

**Effect:** The snapshot that began before the command becomes `SUCCESS` with about 600 of 900 documents. Within 8 s the policy deletes the only snapshot with the others, with "No problems.". With a higher count, that would happen after as many runs.

**Cause (from reading the code):** `uploadShard` (`internal/backup/snapshot.go`) accepts a shard whose `HistoryId` changed after the task began. `listProtectedIDs` (`schedule/expiry.go`) compares only index uuids, so nothing protects the newest snapshot of a shard's previous history.

**Repeated:** 3 of 3; the control exits 0.

**Fix:** A snapshot's result lists the history number of each shard. For a shard whose history has changed, a policy keeps the newest complete snapshot of each earlier history. Snapshots without the numbers count as one earlier history. Failing the waiting snapshot would not have been enough, because the next one lacks the documents too.

**Test:** `TestPolicyKeepsTheNewestSnapshotOfEachEndedHistory`, which fails without the fix. The script that showed the bug now finds a snapshot with all 900 documents.

**Cost:** The optional member `HistoryNumbers` in a result. The kept snapshot outlasts `max_age` and `max_count`, until the operator deletes it or the index. An earlier release does not keep it.
