# A flush that writes postings counts as a hung disk (open)

**Found by** a model-run test. `tests/knownbugs/testdata/disks/postings-flush-counts-as-hung-disk/repro.py` is expected to fail. No fix has been tried yet.

**Cause:** `writeBuffer` (`internal/engine/flush.go`) records progress only for each added document. `TableWriter.Finish` then merges all spilled postings (`internal/engine/storage/posting_writer.go`, `finishTables`) without a `takeStep`. If that takes 6 s while the buffers are full, `isFlushOverdue` (`internal/node/health.go`) reports a stalled disk. All copies of a shard flush at the same time.

**Steps:** Use three nodes with default flags, on tmpfs. The index has the entries `parcels,time` and `parcels,depot,time`; `parcels` is an array of 100 keywords. One client sends `_bulk` requests of 500 documents.

**Expected:** Writes may get 429 while the flush runs, but no node fails.

**Got:** After about 230,000 documents and 30 s, a node is declared down with the cause "has a stalled disk", and its copies leave the in-sync sets. In a longer run, the primary's node was next, and its shard failed over.

**Repeated:** 3 of 3.

**Control:** With entries that have no array field, 300,000 documents cause no verdict.

**Suggested fix:** Set the `takeStep` of a flush's `postingWriter` to the pacer's `recordProgress`.
