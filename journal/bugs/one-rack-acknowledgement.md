# A shard stayed in one rack until a rebuild ended

**Found by** model-run tests of slow nodes, and by reading. A failed member was removed even if the others shared a rack. A log copy stayed in the primary's rack after another rack had returned, unless a node was slow.
A new shard started in one rack if the other racks' nodes were slow. A draining node took no log copy, even as the only spare.

**Cause.** No rule covered these cases, and the state machine did not know about racks.

**Fix.** [The rack invariant](../two-racks.md). A draining node is now the last resort for a log copy.

**Tests.** `TestNoChangeRemovesTheSecondRackBesideAnEligibleNode`, `TestLogCopyReplacesTheOnlyMemberOfARack`, `TestShardInOneRackKeepsWritingAndGetsASecondRack`, `TestNewShardTakesASlowNodeForItsSecondRack` and `TestDrainingNodeTakesALogCopyOnlyAsTheLastSpare`.
