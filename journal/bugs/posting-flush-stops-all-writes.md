# A flush with many postings counts as a stalled disk, and stops the writes of all indices (open)

**Found by** a model-run test. `tests/knownbugs/testdata/search/posting-flush-stops-all-writes/repro.py` is expected to fail. No fix has been tried yet.

**Cause.** `Engine.writeBuffer` (`internal/engine/flush.go`) reports progress and grants the pacer's credit only while it adds documents. `TableWriter.Finish` then merges and writes all postings in `postingWriter.finishTables`
(`internal/engine/storage/posting_writer.go`, line 191), whose `takeStep` is nil in a flush. With tens of millions of postings that takes 10 s or more. The buffers reach `PressureHigh`, so every write gets 429,
and after 6 s `isFlushOverdue` (`internal/node/health.go`) reports a stalled disk. All copies of the shard flush the same documents at about the same time.
Six goroutine profiles, one after each refusal, all showed the flush inside `TableWriter.Finish` or writing its table.

**Steps.** Start three nodes with `--memory-budget 512MiB`, and a gateway. Create an index of one shard with four entries. One client loads 800,000 documents with 10 tags and 6 depots, or 77 postings, each. Another writes ten documents a second to an unrelated index.

**Expected.** The load slows down. The other index keeps accepting writes, and no disk counts as stalled.

**Got.** The other index accepts no write for 10 to 19 s, and answers 429. The controller logs `declared nodes down ... cause="has a stalled disk"` for one to three nodes, and the other index fails over up to three times.
With the default budget of 1 GiB and 1.4 million documents, it accepted none for 25 s.

**Repeated.** 6 of 6 runs, with two cores per node. A run takes about 50 s and 2.7 GB of disk.

**Control.** The same documents and entries in 48 shards, so that each flush is small: no refusal, no verdict, and no gap above 1.2 s.

**Suggested fix.** Give the flush's `postingWriter` a `takeStep` that calls `recordFlushProgress`, and spread the pacer's credit over both phases. Bound a buffer by its estimated postings too.
