# The cost and cancellation of `verify`

`verify` took 8.8 s for 20,000 shards on 1,000 nodes, but over a minute on 6 nodes, and continued after its client had gone.

## Cost

It checks two shards per node at once. A replica hashes only after it learns that the checksum entry is committed, and an idle primary
withheld that global checkpoint for `CheckpointDelay`. The lower bound was therefore 20,000 x 50 ms / 12 = 83 s, without any data.

Alternating runs with 20,000 empty shards, 6 nodes and 3 controllers, on tmpfs and 13 cores that other jobs also used:

| Option | Seconds |
|---|---|
| Before (78bb30c) | 97.2, 98.3, 96.8 |
| The primary sends the checkpoint of a checksum entry at once (chosen) | 5.5, 5.2, 3.7 |
| More shards at once | Not measured. A node hashes two copies at a time, and each waiting one pins a view in memory |

## Cancellation

A default timeout would fail large clusters, so the handler reads from its connection in the background, as `net/http` does, and stops at the
end of the input. Over HTTPS, a client that left after 300 ms caused checksum entries in 1,250 of 10,002 shards. The count was the same 1 s and 4 s later.

## Corrupt files behind the block cache

The independent check saw `verify` pass on a node whose table files had flipped bits (`independent-check.md`). A unit test confirmed the cause: the scan read cached
blocks. Pebble has no way to bypass its cache for one iterator, and a scan skips filter blocks anyway. Documenting it was rejected, since operators run `verify` to learn exactly this.

Each copy's table files are now opened separately and all their blocks validated before the scan. That reads the data twice. With about 17 million documents per node
on tmpfs, alternating runs took 11.0, 10.9 and 10.8 s before, and 12.8, 13.0 and 14.8 s after. Where the disk is the limit, expect twice the time; that was not measured.
The kernel's page cache can still hide a failing medium.

With that fix the same seed crashed the node. One flipped bit had changed a table's footer version from 4 to 5; that footer has no checksum, and Pebble panics when it
opens such a table, so the node also crashed at every start. The fault was older than the validation. A `recover` would not cover Pebble's own goroutines, and the checksummed
footers require columnar blocks, which cost more to write. The version is now checked whenever a table is opened, and a test flips every bit of a footer.
