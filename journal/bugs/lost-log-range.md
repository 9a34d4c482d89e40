# A lost or corrupt `log.range` hid a lost segment

**Found by** a model-run test of the storage. A node without its newest segment and without an intact `log.range` was green, and answered 404 for 50 acknowledged writes.

**Cause.** A missing file and a checksum mismatch both counted as an empty range, which requires no segment.

**Fix.** [The sync marker](last-log-batch.md) has the range too, so either file replaces the other, also after a read error. If the directory's `format_version` requires
a range and neither file has one, nothing shows that the log is complete, and recovery assumes a lost segment after the newest. If the reason is a read error, the start fails instead.

Calling every loss of `log.range` damage would have been shorter. It was not built, because one flipped bit would then stop an index without replicas whose data is intact.

**Test.** `TestMarkerAndRangeFileReplaceEachOther` removes or zeroes each file and both, with and without a lost segment. I saw it fail without the fix.

**Cost.** One more `fdatasync` per trimmed segment. A node that `99148f8` finalized but that never created `log.range`, because it was killed at that moment or its disk had no
free block since, has its copies rebuilt after the upgrade.
