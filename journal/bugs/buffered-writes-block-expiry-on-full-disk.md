# Buffered writes prevent expiry on a disk without a free block

**Found by** a model-run test of what [an earlier fix](no-free-block-prevents-expiry.md) left open.
Another file took all free space while 6 MB of documents were buffered. 35 s after the retention was lowered to 10 s, the count was 0, but 92 MiB of tables remained and writes got 429. With the documents flushed first, writes resumed.

**Cause.** Expired tables are deleted only after a flush, which also writes the buffered documents. The node frees only 2 MiB of its startup reserve for it.

It did not even free those while the unflushed log was large, because it counted that log as available space.

**Fix.** The file `flush-reserve` holds one to two times the size of the write buffers. The node frees it when the disk fills, and the flush proceeds. The startup reserve follows the space that is really free.

**Not chosen.** Deleting expired tables before the flush: the durable state may not even have closed their partition, and a replay after a crash would pass
through states that lack documents, with other checksums than the other copies'. Omitting expired documents from the flush helps only if the buffered ones have expired too.

**Failed attempts.** Growing the startup reserve itself: it is resized by recreating it, and a program that filled the disk in that moment took its 4 MiB too
(`TestIndexIsDeletedAfterTheStateHasGrownOnAFullDisk` failed once). Never shrinking the reserve kept tens of MiB for empty buffers.

**What remains.** A program that keeps writing can take the freed space before the flush does, as with the startup reserve. The reserve follows the buffers by 250 ms.

**Test.** `TestExpiryFreesAFullDiskAfterBufferedWrites`, which needs root, failed without the fix.

**Cost.** Disk space of up to twice the write buffers, only while the disk has room. A rollback after a crash leaves the file behind.
