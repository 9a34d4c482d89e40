# The flush reserve omits postings, so expired tables stay on a full disk (open)

**Found by** a model-run test. `tests/knownbugs/testdata/storage/flush-reserve-omits-postings/repro.py` is expected to fail. No fix has been tried yet.

**Cause.** From reading the code. Expired tables are deleted only after a flush, for which `flush-reserve` holds the space. `monitorDiskSpace` (`internal/node/disk_space.go`)
sizes it by `GetBufferedSize`, although it requests flushes by `EstimateFlushSize`. With postings the flush is several times larger than the reserve.
`listNextBuffers` omits nothing, because the buffered documents have not expired.

### Steps

1. Start one node with default flags on a tmpfs of 1 GiB. Create an index with a retention, and a secondary index on an array of 100 values.
2. Write 215 MiB of documents, and run `_forcemerge`. 30 s later, write 6,000 documents (8 MB).
3. Fill the disk once with another file.
4. Shorten the retention until only the first documents expire, and raise it again.

**Expected.** The 215 MiB are deleted, and writes resume.

**Got.** `_count` is 6,000, but the tables keep over 210 MiB. The flush fails with ENOSPC, and writes are refused for all 60 s.
By the code that lasts until the recent documents expire as well.

**Repeated.** 2 of 2 on d0a97848, and 2 of 2 on f0011c92.

**Control.** With a secondary index without an array, writes resume within a second (3 of 3).

**a0859184** has it (1 of 1).

**Scope.** By the code, the disk must fill faster than the node flushes, and the retained log, which the node trims, must be smaller than the flush.

**Suggested fix.** Pass `EstimateFlushSize` as the demand of the flush reserve. Better, delete fully expired runs by a commit that needs no flush: see `expiry-does-not-free-quota`.
