# Recycled log files kept deleted documents

**Found by** a model-run test of the storage. With later documents of 3 MB, the bytes of a deleted document were in the log 14 files later. The manual
allows two.

**Cause.** A segment is closed when the next record does not fit. The rest of a recycled file kept the records of an earlier generation, for as long
as large records left that rest unused.

**Fix.** Closing a recycled segment writes zeros over its rest, within the `fdatasync` of the end record. After a crash, recovery already cut the
newest segment at its last record. Zeroing whole files when they are recycled was not built, because it would write the log twice.

**Test.** `TestClosedSegmentHasNoBytesOfItsEarlierGeneration`, which I saw fail without the fix.

**Cost.** Per segment, the writer writes at most as many zeros as the record that did not fit has bytes; at a stop or an erasure, up to one segment.
