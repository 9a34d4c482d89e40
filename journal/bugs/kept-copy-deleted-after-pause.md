# A paused node deleted a shard's last copy if that copy was already unlisted

**Found by** a model-run test of the fixes; `99148f8` has it too. A node kept an unlisted copy because a member was down, and was paused. The member returned, all members lost their disks,
and the node resumed. It deleted the copy, and `salvage` found none of 1,000 documents.

**Cause.** The node acted on a buffered, outdated state with three started members. The liveness check started only for a state that both unlisted the copy and showed an absence of the node,
and a buffered state shows none.

**Fix.** Every unlisting starts the check, and so does every started member that the shard of an unlisted copy gains. That also covers a pause during a plain move, and `DropOversizedCopies`.
[Two earlier fixes](oversized-last-copy-deleted.md) had tried to recognize the absence instead.

**Tests.** `TestKeptCopySurvivesAnOutdatedStateWithAllMembers` and `TestRunningNodeChecksLivenessBeforeEachDeletion`, both seen to fail without the fix. The latter had required that a move deletes at once.

**Cost and limits.** A moved or replaced copy that has entries keeps its space for 5 s longer, and until a leader confirms a barrier. A pause between that confirmation and the deletion remains undetectable.
