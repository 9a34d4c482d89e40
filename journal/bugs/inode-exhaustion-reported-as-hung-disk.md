# A disk without free inodes was reported as hung

**Found by** a model-run test. Without free inodes, writes got 500 or 503 instead of 429, and `status` advised emptying the data directory.

**Cause.** The node measured only free bytes. The log waited for a new segment, which looks like a hung fsync.

**Fix.** A disk is also full with fewer than 1,024 free inodes, or a tenth of all if that is less. A file system that reports no inode limit is
exempt.

**What remains.** The node measures four times a second. A write that is admitted in between can still wait for a segment.

**Test.** `TestDiskWithoutFreeInodesRefusesWrites`, which needs root. I saw it fail without the fix.

**Cost.** One more `statfs` per measurement.
