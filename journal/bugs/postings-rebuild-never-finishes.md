# A rebuild that has to derive many postings fails at every attempt (open)

**Found by** a model-run test. `tests/knownbugs/testdata/disks/postings-rebuild-never-finishes/repro.py` is expected to fail. No fix has been tried yet.

**Cause:** The rest of a run that spans the end of the target's base is sent as a record stream (`internal/engine/increment.go`, `omitRecordsThrough`), and the target derives its postings again. `receiveParts` (`internal/engine/install.go`) calls `EndRun`, whose `postingWriter.finishTables` merges all spilled postings. That writer has no `takeStep`, and reads nothing from the peer meanwhile. After 10 s, `waitForStall` (`internal/recovery/stream.go`) fails the transfer with "disk made no progress", and the node reports a stalled disk. A record stream is not staged, so the next attempt does the same.

**Steps:** Use three nodes with default flags, on tmpfs. The index has the entries `parcels,time` and `parcels,depot,time`; `parcels` is an array of 100 keywords. Store 60,000 documents, stop one node, and write 100,000 more (120 MB). A `_forcemerge` stands for the merges and the log trimming of a long outage. Start the node, and continue with 100 writes per second.

**Expected:** The copy is rebuilt, and the cluster becomes green.

**Got:** Every attempt fails after about 30 s, and each time the healthy node is declared down with the cause "has a stalled disk". The shard stays at two copies. `status` advises checking the disks and the network.

**Repeated:** 2 of 2: 3 of 3 attempts failed in 110 s, and 2 of 2 in 52 s. It needs a merge of postings that takes over 10 s; here that was 20 million postings on a busy machine. With six entries of scalar fields and 2.5 million missed documents, the rebuild succeeded.

**Control:** With entries that have no array field, the first attempt succeeds.

**Suggested fix:** Give the `TableWriter` of an installation a `takeStep` that records progress, as `recordLocalRead` does. Or install the records without postings, and leave those to the builder.
