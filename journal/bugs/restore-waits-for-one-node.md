# A restore waits for a node that can read the manifest, but not the data (open)

**Found by** a model-run test. `tests/knownbugs/testdata/snapshots/restore-waits-for-one-node/repro.py` is expected to fail. No fix has been tried yet.

**Cause:** `restoreJob.restoreCopy` (`internal/backup/restore.go`) excludes a copy only if `!hasReadManifest || lacksSpace`. `checkAccess` and `canLoadCopy` (`restore_exclusion.go`) also read only the manifest.
A node whose small requests succeed, and whose large ones fail, therefore stays a member for ever, although two other members have loaded the shard. A faulty proxy or network path, or a permission on one prefix, does that.

**Steps**

1. Take a snapshot of five shards in a cluster of five nodes.
2. Close the connection of each response above 16 KiB to the node `n5`. With the argument `fault=denied`, answer these requests with 403 instead.
3. Restore the snapshot.

**Expected:** all shards serve within about a minute.

**Got:** the three shards with a copy on `n5` are red after 150 s. With closed connections, `status` names no node, and suggests that the cluster is overloaded. With 403 it names `n5`, and still waits.

**Repeated:** 3 of 3 runs, one of them with 403. A single shard also stayed red with 403 on a replica, and with 503 on the primary.

**Control:** `n5` gets no object at all, which is the stronger fault. The restore ends after about 35 s.

**Suggested fix:** exclude a copy whose download has made no progress for `accessTimeout`, whatever it has read, if `min_in_sync_copies` other copies have loaded the shard or are advancing.
