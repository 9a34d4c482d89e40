# A hung flush on one node refused all writes

**Found by** a model-run test of the storage. With only the fsync of one node's `engine/` hanging, every write got 429 from about 15 s on, and
`status` named no node.

**Cause.** A node's health covered log syncs, reads and state saves, but no flush. Its write buffers filled, and primaries refuse writes while a
member is busy.

**Fix.** The engine records when its running flush last made progress. The node reports a hung disk after 10 failure timeouts without progress if it
is refusing writes, and after 100 in any case. The second limit keeps the report when a dropped copy lowers the pressure.

**Test.** `TestHungFlushIsOverdueUntilItEnds`. A later model-run test disabled the fix in three ways. The test failed if the engine recorded no
progress time, but passed if the health report ignored the flush, and without the limit of 10 timeouts. It now reads the health report, also under
pressure, and fails in all three cases.

**Cost.** Writes can still be refused for up to 6 s. A disk that needs longer for one step of a flush counts as hung.
