# Lost log segments, and erasure on every node

## A log that lacks its ends

Recovery noticed a missing segment only between two others. Without its newest two, a node with no replicas came back green with 28,307 of 30,000
documents. The loss of the oldest segment was silent too, for a copy that had no later entry.

| Option | Verdict |
|---|---|
| The last record of a segment names its successor | Not built. The successor is prepared later, and `4e7be89` removes and renames empty ones |
| An empty index file marks each started segment | Not built. `4e7be89` would maintain it correctly, but it is lost together with its segment |
| A file with the newest segment, at every cluster version | Not built. `4e7be89` trims without updating it, so after a rollback a log of one empty segment cannot be told from a loss. A chain of generations would leave a window during its start |
| A file with the first and last segment, from version 3 on | Built |

`log.range` is created right after the directory's `format_version` has risen, so no release that ignores it can open the directory again, and a rollback cannot
cause a false alarm. It lies outside `log/`, so an old image of that directory is noticed too. It costs one `fdatasync` of 21 bytes when a segment
gets its first batch, and one when a segment is trimmed. A missing range counts as a gap, which damages the copies that may depend on it. A refused start
would have been simpler, but a node with replicas must heal by itself.

It does not reveal an old image of the whole data directory, or a newest segment that has lost only its last batches.

## Erasure

`_forcemerge` erased the logs of the nodes that held an in-sync copy. Nothing records which other nodes once held one, and a recycled segment keeps bytes of
any shard, so it now erases every node, and a node that is down is a failure. Before that, each node must have dropped its unlisted copies and
those of deleted indices, and merged those that are catching up. A last round of reports catches a copy that arrived meanwhile, because it may have read
a log that was not erased yet.

Reading the log's code for the same kind of fault found four more. An erasure returned before its last unlink, and so hid that unlink's error. On a full
disk the last segment was recycled with its bytes. An interrupted start left a segment's contents in `replacement.tmp`. A shard with a surplus
member counted a failed copy as successful.

## The false alarm

An idle node never wrote the record of a dropped copy, so a restart found a remainder of it. That start then created an empty copy in the engine, and the
next one took the pair for a copy that had lost entries. A drop is now written at once, and a remainder stays out of the engine.

## Tests

All of these fail on `4e7be89`.

| Fault | Test |
|---|---|
| The newest segments are lost | `faults`: `TestLostNewestLogSegmentsDamageAnOnlyCopy` (21 of 30 documents on `4e7be89`) |
| The oldest or the only segment is lost | `wal`: `TestLostOldestOrNewestSegmentsDamageCopies` |
| A drain, a lower replica count, an index deletion, a node that is down | `operations`: `TestForceMergeErasesNodesThatNoLongerHoldACopy` |
| A failed unlink, a temporary file | `wal`: `TestEraseHistoryReportsAFailedRemoval`, `TestOpenRemovesAnInterruptedReplacement` |
| `copy is damaged` after a remainder | `faults`: `TestRemainderOfADroppedCopyIsNoDamage` |
