# A paused node deletes a shard's last copy if that copy was already unlisted

**Found by** a model-run test of the fixes.

**Severity.** Low: every member must be lost, and the copy is outdated. It is the only input for `salvage`.

**Trigger.** A node keeps an unlisted copy because a member is down. The node is paused. The member returns, then all members lose their disks, and the node resumes.

**Effect.** It deletes the copy, and `salvage` finds none of 1,000 documents.

**Cause.** `startLivenessCheck` (`51017e0`) checks only a copy that the new state unlists. The node applies the buffered, outdated state with three started members.

**Releases.** `99148f8` has it too.

**Open.** No fix has been tried yet. `tests/knownbugs/testdata/operator/kept-copy-deleted-after-pause/repro.py` is expected to fail.
