# A snapshot does not finish while its primaries keep restarting (open)

**Found by** a run on 24 overloaded nodes with 3,000 shards, and about 60 handoffs per second. A snapshot of about 42 GB had sent 73 GB, and was unfinished after 4 minutes.

**Cause.** Only a shard's primary uploaded it. Its successor reuses the complete tables that it has too, but starts again with the table in progress, the tables that differ and the write buffers.

Handoffs may explain only a part of those 73 GB. A shard is captured when its upload begins, and the data grew by about 280 MB/s meanwhile, which is more than 16 nodes upload at their lowest paced rate. That is an estimate.

**Fixed for nodes that keep running.** A former primary finishes an upload whose position the control plane has recorded. Its successor does not rely on that, and the first manifest counts, as it already did for a node with an old state.
If the successor has a free slot, both upload the shard. `TestRunningUploadOutlastsAHandoffButNotItsSnapshot` fails without the fix.
Excluding the shards of a running snapshot from balancing was rejected, because a late node would keep its primaries for as long as the snapshot takes.

**Still open.** A node that stops loses the table in progress. `tests/knownbugs/testdata/gaps/handoffs-restart-upload/repro.py` is expected to fail: it restarts the primary every 4.5 s, and a snapshot of one table is unfinished after 45 s.
With `--control`, it takes 8 to 12 s. A fix would have to resume within a file, with parts smaller than 32 MiB, and check the earlier parts, which can come from a damaged table.
