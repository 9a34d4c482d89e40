# A lost segment could hide a new copy's writes

**Found by** a model's reading of the storage code. I reproduced it in a unit test of the log, not with real processes.

**Cause.** A gap in the log damaged the copies that the engine or a readable record named. A new copy acknowledges writes while its catalog entry
waits behind a flush. If the node crashed then and lost that segment, nothing named the copy, and it was created again: empty, undamaged and under the
same id.

**Fix.** A gap also damages the copies that the node's saved state assigns to it. A node saves the state of a new index before it serves that index.

**What remains.** A copy could be missing from the saved state too. See [the later fix](lost-segment-empties-new-index.md).

**Test.** `TestLostSegmentDamagesACopyThatTheEngineLacks`, which I saw fail without the fix.

**Cost.** None.
