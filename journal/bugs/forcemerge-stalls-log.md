# `_forcemerge` stalled the log while it zeroed a segment

**Found by** a model-run test of the storage fixes. During `_forcemerge`, a node's writes waited 0.12 s if its log was written at about 125 MiB/s,
and 0.61 s, a whole failure timeout, at 20 MiB/s.

**Cause.** Since [the fix for recycled segments](recycled-log-keeps-deleted-bytes.md), the writer zeroes a segment's unused end when it closes it.
An erasure closes a segment that can be almost empty.

**Fix.** An erased segment is not zeroed, because it is deleted next. If the node stops in between, `_forcemerge` fails, and the old bytes stay until
it is repeated or the segment is trimmed.

**Test.** `TestErasureDoesNotBlockTheWriterWithZeros`, which I saw fail without the fix.

**Cost.** None.
