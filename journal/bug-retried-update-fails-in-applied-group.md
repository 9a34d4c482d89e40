# An update that wrote nothing gets 503 in an applied atomic group

**Found by** a model-run test of what [an earlier fix](bug-retry-reorders-bulk-items.md) left open.
The primary was killed after it had replicated the group `[no-op update, delete]`. The statuses were `[503, 200]`, and `[200, 200]` without the crash. No write was lost.

**Cause.** The log has no entry for the update, and the deletion has replaced the state that gave its result. The new primary cannot compute that result again.

**Why it is open.** Keeping the result needs a new kind of log entry, which the feed, groups and the history transfer would all have to support. It was not built.

**Test.** `tests/knownbugs/testdata/gaps/retried-update-fails-in-applied-group/repro.py`, which is expected to fail.
