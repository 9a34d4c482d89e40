# `verify` passed a table that a transfer rejected

**Found by** the audit's `corruption` scenario with seed 5703, in [a test of other changes](../tests/histories-links-and-log-reads.md). Release 0.4.0 has the bug too.

**Cause.** There were two definitions of a damaged table. The scrub, rebuilds and snapshots compare the whole file with the hash in the manifest.
`verify` checked the blocks that its scan read, and the filters. Neither covers the padding of the footer, which was 34 bytes in the test's table.

**Effect.** No wrong answer, because no read uses those bytes. But a copy that had just passed `verify` was marked damaged by its next transfer.
In the audit the shard's other two copies had failed by then, so it waited for `accept-data-loss`.

**Fix.** Before its scan, `verify` reads each table through `Table.CopyTo`, as the scrub and the transfers do. That replaces its separate check of the filters.

| Option | Result |
|---|---|
| Hash each file before the scan (chosen) | One definition of damage. The data is read twice, the second time from the page cache if the copy fits |
| Hash during the scan | Not built. The scan reads key ranges in parallel and skips blocks, while the hash needs the bytes in order |
| Check that the padding is zero | Not built. It would keep two definitions, which still differ for a table that is replaced by another valid one |

**Cost.** The checksum of 200,000 documents in one table of 25 MB, in memory on three shared cores, took 50, 51 and 52 ms before, and 54, 55 and 54 ms after. These are medians of nine, in alternating runs.
Where the disk is the limit and a copy exceeds the page cache, expect twice the time. That was not measured.

**Test.** `TestChecksumAndScrubFindEveryFlipThatATransferRejects` flips a bit in each of a table's last 64 bytes, and in every 29th byte before them.
Without the fix, the checksum of `verify` missed 34 flips, and the scrub none.
