# Buffered writes prevent expiry on a disk without a free block

**Found by** a model-run test of what [an earlier fix](bug-no-free-block-prevents-expiry.md) left open.
Another file took all free space while 6 MB of documents were buffered. 35 s after the retention was lowered to 10 s, the count was 0, but 92 MiB of tables remained and writes got 429. With the documents flushed first, writes resumed.

**Cause.** Expired tables are deleted only after a flush, which also writes the buffered documents. The node frees only 2 MiB of its startup reserve for it.

**Why it is open.** Deleting expired tables before that flush was not tried.

**Test.** `tests/knownbugs/testdata/gaps/buffered-writes-block-expiry-on-full-disk/repro.py`, which is expected to fail.
