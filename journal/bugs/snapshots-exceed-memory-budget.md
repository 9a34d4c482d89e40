# Slow snapshots exceeded the memory budget

A model-run test of backups found it. Eight overlapping snapshots took a node to 702 of 512 MiB.

**Cause.** Each upload pins its copy's write buffers, which count against nothing after their flush.

**Fix.** A node's uploads share 64 MiB of pinned buffers, and wait without pinning any. A copy with more is uploaded alone.

**Test.** `TestUploadsWaitForPinnedMemory`. It failed with the charge removed. The finder's script passes too.

**Cost.** Uploads of busy shards can wait for each other.
