# A read error on a redundant file failed every start

**Found by** a model-run test of the storage. With `EIO` on every read of one log index file, or of `cluster-state.0`, the node exited at each start.

**Cause.** `loadSegment` and `OpenRecord` used the other source only after a checksum mismatch.

**Fix.** Any error of an index file makes the log scan the segment. A state file is read twice; if that fails, the other file counts, and the start
fails only if that has no intact value. `log.range` and `log.synced` [replace each other](lost-log-range.md) in the same way, and the two catalog
files already did.

**What remains.** The other state file can be one save older, as after a flipped bit. An unreadable segment or manifest has no substitute, and still
fails the start without changing anything.

**Tests.** `TestUnreadableIndexFilesAreReplacedByAScan` and `TestRecordNeedsOnlyOneReadableFile`. I saw both fail without the fix.

**Cost.** None.
