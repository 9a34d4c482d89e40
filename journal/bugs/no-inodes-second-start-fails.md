# Without a free inode, the second restart failed

**Found by** a model-run test of disk faults (`disks/no-inodes-second-start-fails`).

**Cause.** The first start spent the inodes of `startup-reserve` and of the spare segment on optional files. The next had none for the copy of the newest segment.

**Fix.** That copy is [no longer required](../full-disk.md), and each start frees 16 of the 64 files of `inode-reserve/`, for its log segment and its flushes.

**Test.** `TestNodeRestartsRepeatedlyWithoutAFreeInode`, which needs root. It failed without the fix.
