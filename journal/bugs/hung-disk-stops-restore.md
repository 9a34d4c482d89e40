# One hung disk stops a restore for ever, and nothing names the node (open)

**Found by** a model-run test. `tests/knownbugs/testdata/snapshots/hung-disk-stops-restore/repro.py` is expected to fail. No fix has been tried yet.

**Cause:** `storage.getHealth` (`internal/node/health.go`) watches the log, flushes, reads, the saved state and rebuilds (`recovery.IsDiskStalled`), but not the writes of `restoreJob.installCopy` (`internal/backup/restore.go`).
The copy keeps answering `AppendNotReady`, which its primary counts as progress during a restore (`internal/core/replication/follower.go`). `watchRestoreAccess` checks only the repository.
A new cluster that is being restored has no client writes, so nothing else notices the disk. This differs from the known idle disk, since this one has a pending write that the whole shard waits for.

**Steps**

1. In a cluster of five nodes without other load, restore an index with three copies.
2. While one replica downloads, block its node's `fsync` and `fdatasync` calls.

**Expected:** the shard serves from the other two copies within about a minute.

**Got:** the shard is still red after 150 s. `status` says "5 of 5 up", and suggests that the cluster is overloaded. It names no node.

**Repeated:** 2 of 2 runs. With a file system that blocks all writes instead, it also showed once on a replica and once on the primary.

**Control:** the whole process is paused instead. The restore ends after about 15 s.

**Suggested fix:** report a stalled write or sync of a restore in `NodeHealth.IsDiskStalled`, as a rebuild does. Stop refreshing `progressTime` for a follower whose download does not advance.

The script needs `strace`.
