# A snapshot does not finish while primaries keep moving (open)

**Found by** a run on 24 overloaded nodes with 3,000 shards, and about 60 handoffs per second. A snapshot of about 42 GB had sent 73 GB, and was unfinished after 4 minutes.

**Cause.** Only a shard's primary uploads it. Its successor reuses the complete tables that it has too, but starts again with the table in progress, the tables that differ and the write buffers.
The balancing of primaries does not consider running snapshots.

**Test.** `tests/knownbugs/testdata/gaps/handoffs-restart-upload/repro.py` is expected to fail. With a handoff every 4.5 s, a snapshot of one table was unfinished after 45 s. With `--control`, it took 8 to 12 s.

**No fix was attempted.**

| Option | Drawback |
|---|---|
| The former primary finishes the upload that it has begun | Two nodes can write the shard's files and manifest, and a node that sheds load keeps this part of it |
| Balancing skips the shards of a running snapshot | A late node keeps its primaries for as long as the snapshot takes |
