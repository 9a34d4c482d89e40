# The deposed first leader of a recovered cluster never catches up

**Symptom.** A model-run test of the operator's tools found it. It rejected every append, and one more failure ended all commits.

**Cause.** Entry 1 of a recovered cluster exists only as a snapshot, so the library could not check the predecessor of a conflicting entry 2.

**Fix.** That of [the append after a snapshot](raft-append-after-snapshot.md).

**Test.** `TestAppendAfterCompactedEntryIsAccepted` failed without it.

**Cost and limits.** `status` still does not compare a follower's log with the leader's.
