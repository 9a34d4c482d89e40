# A restarted node takes two to three times its memory budget while it catches up on large documents (open)

**Found by** a model-run test. `tests/knownbugs/testdata/load/catch-up-exceeds-memory-budget/repro.py` is expected to fail. No fix has been tried yet.

**Cause.** A log read is charged for the previous read of the same follower: `follower.startLogRead` in `internal/core/replication/stream.go` sets `GainedSize` from `meanEntrySize`, which is zero at first.
So the first read of every shard costs 4 KiB in `Service.ReserveReplay` (`internal/recovery/replay.go`), although it returns at least one entry of up to 16 MiB. Later reads are charged at most 8 MiB.
All shards therefore send their first entry at once, from every peer, until the send queues of 128 MiB overflow. `IsBusy` reaches each follower only after it has sent that entry, and
`shardCopy.acceptAppend` (`replica.go`) accepts entries for a recovering copy whatever the node's pending log and write buffers hold. The excess grows with the number of peers.

**Steps.**
1. Start seven nodes with `--memory-budget=512MiB`, one of them alone in its rack. Create an index with 600 shards, and a few documents in each.
2. Kill that node, and write 1.6 GB in documents of 15 MB.
3. Start it, and wait for green health.

**Expected.** It stays within 512 MiB, as the other nodes do while they take the same documents (under 400 MiB).

**Got.** Its peak resident size is 960 to 1,370 MiB, and its peers log `send queue is full`. With documents of 4 MB (`DOCUMENT_SIZE=4000000`) it is 685 MiB on tmpfs and 1,160 MiB on a disk.
In a run with three nodes, writes to another index waited up to 1.7 s meanwhile. The script needs about 10 GB in `TMPDIR`.

**Repeated.** 4 of 4 runs: two with documents of 15 MB, and two with 4 MB.

**Control.** `--control` writes the same bytes in documents of 20 KB: the peak is 359 MiB, and no queue overflows.

**Suggested fix.** Charge a log read for the bytes that it returns, before they are sent. Bound the catch-up bytes in flight per peer, and let a busy node refuse entries for copies that are not required.
