# Expiry freed nothing on a disk without a free block

**Found by** a model-run test of the storage. Another file had taken all free space. After a shorter retention all documents had expired, but 93 MiB
of tables remained, and writes got 429.

**Cause.** Expired tables are deleted only after a flush and a merge have each written a manifest.

**Fix.** While less than 4 MiB is free and a copy has an unflushed expiry, the node frees half of its startup reserve. It restores the reserve once
the disk has space.

That flush also writes the documents that were buffered when the disk filled. [A second reserve](buffered-writes-block-expiry-on-full-disk.md) holds their space.

**Test.** `TestExpiryFreesADiskWithoutAFreeBlock`, which needs root. I saw it fail without the fix.

**Cost.** A restart at that time has 2 MiB of reserve instead of 4.
