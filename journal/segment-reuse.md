# Reusing a log segment without a refill

## Problem

[A log that proves its own last batch](one-sync.md) filled each recycled segment before its use, so every byte of the log was written twice. At the slice's load a node wrote 145 MB/s, of which 45 were filler.
The three nodes of the slice share a disk that sustained about 380 MB/s once a burst had ended, so they needed more than it had, even without a backup.

A second limit showed in the same run. While that disk took 6 ms per write, a node completed only 26 log batches a second, at 80 ms each. The filler went out in 32 writes of 512 KiB, one after the other,
which at that latency is about the 45 MB/s that the log needed. A large batch was split in the same way.

## Options

| Option | Verdict |
|---|---|
| Punch a hole, or zero the range | Each sync would have to commit the extent's conversion, and zeros are also what a faulty disk returns |
| Sync the marker with each batch under high load | Two syncs per write, exactly when the disk is busiest |
| A tag in every sector, which proves its generation | Exact, but records are no longer contiguous, so every reader and offset changes |
| Recognize old records by their own checksums | A batch that lacks one sector leaves no whole old record |
| **Keep a checksum of each old sector** | The records keep their format. It costs 0.9% of the segment, in the index file that is written anyway |

The writer computes the checksums as it writes. Recycling renames the index file to `GENERATION.previous`, so it writes no data at all. Recovery takes a batch for torn if one of its sectors still has its old checksum.
A segment is still filled when it is new, when it is erased, when its index file is unreadable, and at format 4.

## Keeping the proof exact

Filler could never occur in a synced batch, but an old sector can. The writer has both checksums, so it waits for the sync marker after such a batch, as it does for a segment's first batch.

| Case | Handling |
|---|---|
| A new sector equals the old one | The marker. Padding used to be zeros, which would have made this common, so it now depends on the generation |
| The old sector is zeros or 0xFF, which a fault also produces | The marker |
| The old sector occurs twice in the file, so a misdirected read could return it | The marker |
| A write is torn inside a batch's last sector | That sector now has only padding |
| A write is torn inside a batch's first sector | The header now fills that sector. It is torn if its first word is old and its last word is new |
| `GENERATION.previous` is lost or corrupt, and the node crashes | Nothing counts as old, so the log counts as damaged and its copies are rebuilt |

**What failed.** The first version kept checksums of each block's first and last word instead of the larger header and padding. The existing test of corrupt last batches then lost 24 of 25 entries silently:
every old batch starts with the same word, its generation, so a misdirected block matched. Dropping the cases inside a sector, which disks do not produce, would have weakened that test.

**What it broke.** The end of a segment that closes early was never overwritten, so [deleted bytes stayed there](bugs/reused-segment-keeps-deleted-bytes.md).

The header and the padding add up to 1 KiB per batch, or 1 MB/s at the slice's load. A batch of one small document still takes one block. The tests' entries became a quarter smaller, so that their batches keep their numbers of blocks.
Writes that something waits for are now up to 4 MiB, which the kernel splits and sends at once.
