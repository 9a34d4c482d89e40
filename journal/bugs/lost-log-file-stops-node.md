# A node exited when it recycled a lost log file

**Found by** a model-run test of the storage. After the removal of one closed, fully flushed segment, the node ended with `rename ...: no such file or
directory` once that segment was trimmed.

**Cause.** `removeSegment` tolerated a missing file, and `recycleSegment` did not.

**Fix.** A trimmed segment is needed by no copy. If its file is missing, the log removes its index file and creates a new spare. Reads of a lost
segment already counted as trimmed.

**Test.** `TestLostFlushedSegmentIsTrimmed`, which I saw fail without the fix.

**Cost.** None.
