# A deposed leader with a hung disk still reported itself as the leader

**Found by** a model-labelled review of [unreleased work](../fixes-from-unreleased-work.md).

**Symptom.** After its successor's election, that controller's status had `is_leader` and no problem.

**Cause.** Raft's goroutine waits for the log write, so it never learns of the new term.

**Fix.** A controller whose log write has been pending for 2 s already sends no heartbeats. It now also does not report itself as the leader, and its problem names the disk.
The endless elections that the review found came from that work's handover, which this release does not have.

**Test.** `TestNodesLeaveLeaderWithHungDisk` now checks `is_leader`, and failed without the fix.

**Cost.** None.
