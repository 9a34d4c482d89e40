# A hung flush on one node refused all writes

**Found by** a model-run test of the storage. With only the fsync of one node's `engine/` hanging, every write got 429 from about 15 s on, and
`status` named no node.

**Cause.** A node's health covered log syncs, reads and state saves, but no flush. Its write buffers filled, and primaries refuse writes while a
member is busy.

**Fix.** The engine records when its running flush last made progress. The node reports a hung disk after 10 failure timeouts without progress if it
is refusing writes, and after 100 in any case. The second limit keeps the report when a dropped copy lowers the pressure.

**Test.** `TestHungFlushIsOverdueUntilItEnds`. It uses the new method, so it does not compile without the fix.

**Cost.** Writes can still be refused for up to 6 s. A disk that needs longer for one step of a flush counts as hung.
