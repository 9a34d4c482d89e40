# A disk whose reads fail got its primaries back at once

**Found by** a model-run test of the core; `99148f8` has it too. Every read of one node failed with EIO. After 5 s its primary was damaged and replaced, the copy was rebuilt on the same node,
which needs no read, and balancing handed the primary back. Reads failed in 59 of 60 seconds.

**Cause.** A damage report was no input of the detector, so the node stayed eligible for primaries.

**Fix.** A report gives the node `RankBackoff` for 1 minute, doubled up to 16 minutes while the damage recurs. A restart or a new leader resets that. The node can still take over in a failover.
Reads now fail only in the first 5 of the 60 seconds.

**Test.** `TestNodeWithDamagedCopiesGetsNoPrimaryDuringAGrowingBackoff`, seen to fail without the fix.

**Cost.** After a single corrupt block, balancing avoids the node for a minute.

**Limits.** If no further damage is reported during a backoff, its end costs another 5 s of failed reads. The copy is still rebuilt on the same disk, and `status` does not name the node afterwards.
Rebuilding elsewhere changes placement and the state machine, and was not attempted.
