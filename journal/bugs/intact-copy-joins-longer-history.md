# An intact copy joined a longer history with other documents

**Found by** a model-run test of the fixes. Two of three nodes returned with old disks, and accepted five writes before the intact third returned.
That copy joined without an alarm. Health was green, it kept a document that the others lacked, and `syncset verify` reported that the copies differ.
Without commit records this needed a crash at least 200 ms after the lost write. With [them](crash-after-commit-suppresses-alarm.md), any crash sufficed.

**Cause.** A copy that lacks the primary's last position reports its applied one. The primary resumed there and sent that position back as the preceding one,
so the copy compared it with itself. The earlier tests wrote nothing to the new history, whose first probe then already hit the conflict.

**Fix.** The primary compares the reported position with its own: by its term's first `seq_no`, in memory, or in the first read of its log, which starts one entry earlier.
If they differ, it probes with its own position, and the copy refuses and logs the alarm. No message changes, so it needs no `finalize-upgrade`.

**Elsewhere.** Every other rewind uses a position of the primary's own log. An entry that the log no longer has [is compared by term starts](trimmed-log-suppresses-alarm.md).

**Test.** The scenario `two_old_disks_with_later_writes`, which had no alarm and green health without the fix.

**Cost.** One more entry read from the log for each catch-up.
