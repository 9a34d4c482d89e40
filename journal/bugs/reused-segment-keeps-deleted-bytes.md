# A reused log segment keeps a deleted document

**Found by** a script for the same bug in release 0.3.0. It is open. [Segment reuse](../segment-reuse.md) brought it back, because the refill had removed it.

**Trigger.** Large documents close each segment early, so its end is never overwritten. The bytes there survive every reuse, beyond the bound in the manual. No request returns them, and `_forcemerge` erases them.

**Likely fix, not tried.** After the end record of a reused segment, `closeActiveSegment` writes filler over the rest of the file, and updates its fingerprints. That is less than one batch for ordinary documents.
