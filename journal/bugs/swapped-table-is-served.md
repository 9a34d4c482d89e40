# A misplaced table was served as the copy's own

**Found by** a model-run test of disk faults (`disks/swapped-table-is-served`). One index's table was overwritten with another's, and a get returned the other index's document.

**Cause.** Block checksums do not depend on the file, and opening a table compared nothing with the manifest.

**Fix.** The first open of a table compares its size and the hash of its first 4 KiB, a new optional field of the manifest. The size, the keys and the index block are not enough: in the
script all three are equal. A table of 0.5.0 has no such field, so up to 1 MiB its whole hash is compared, and above that its size. A manifest of another shard now damages its copy too.

`salvage` skips and names such a file, if all of its checksums are valid. Otherwise the repair of the damaged copy would import the other index.

**Tests.** `TestMisplacedFileIsNotOpened`, which failed without the fix, `TestMisplacedTableIsNotSalvaged` and `TestOnlyAnotherIntactTableIsMisplaced`.

**Cost.** One read of 4 KiB per table and process, and per scan.

**Limit.** A file that is overwritten while it is open, or that has the same size and first 4 KiB, is found only by the scrub.
