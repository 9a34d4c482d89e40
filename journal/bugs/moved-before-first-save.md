# A node that crashed before its first save could not move

**Found by** a model-run test of a lead. A node restarted on a slow disk, an index was created, and the node crashed before it had saved its first state. At a new address, its only directory was refused
as outdated. The new shards refused writes, and the node's shards without replicas had no primary.

**Cause.** As in [the crash without a move](crash-before-first-save-strands-shards.md), whose fix covers sole members. With `min_in_sync_copies: 3` on three nodes, the member that was verified under the
unsaved incarnation could be neither removed nor rebuilt, so `CheckDirectory` refused the node for good. Where the member could be removed or rebuilt, the node was admitted.

**Fix.** An initial placement waits for the saved incarnations whenever it has no more members than `min_in_sync_copies`.

**Test.** `TestRequiredMemberIsPlacedOnlyAfterItsNodeHasSavedItsIncarnation`, seen to fail without the fix.

**Cost and limits.** Such a shard waits for one heartbeat after a node's start or an election. A shard with a spare member does not wait, so a second failure before that member's removal
can still delay the moved node until the other one returns.
