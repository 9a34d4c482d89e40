# An update that wrote nothing got 503 in an applied atomic group

**Found by** a model-run test of what [an earlier fix](retry-reorders-bulk-items.md) left open.
The primary was killed after it had replicated the group `[no-op update, delete]`. The statuses were `[503, 200]`, and `[200, 200]` without the crash. No write was lost.

**Cause.** The log had no entry for the update, and the deletion had replaced the state that gave its result.

**Fix.** From cluster version 4 on, an entry carries the results of its request's preceding items that wrote nothing, and a group's last entry also those that follow. They enter the request history
and its transfer, so a retry returns the first outcome, position and version. A conflict thus keeps its version too.

**Wrong guess.** The earlier fix expected a new kind of entry, which the feed and the groups would have to know. An optional field needs neither.
Keeping only the results of updates was not chosen: a conflict that is evaluated again could then be newer than a later update of its key.

**Before the finalization** such an update still gets 503, by the rule of [the fix for expired keys](group-retry-after-expiry.md). I checked that rule by reading: a key's state has changed since the group only if its record is newer, or was removed by a purge or an expiry, and
both raise `RemovedSeqNo`, also while they are uncommitted.

**Test.** `TestRetryRepeatsUnloggedResults` fails in five of its six cases without the fix. The sixth checks that a no-op still returns its source.

**Cost.** A new flag in entries and in transferred histories. About 10 bytes in the log and one history record for each such item, 8 more bytes per history record, and 24 per entry in memory.
