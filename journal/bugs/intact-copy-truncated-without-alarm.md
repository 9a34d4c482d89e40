# An intact copy discarded its last batch without an alarm

**Found by** a model-run test of the known issues. Two of three nodes returned with old disks, which may lose writes. The third returned later, truncated
100 acknowledged documents that only it had, and joined. It should have refused the new history and logged an alarm.

**Cause.** A replica protects the entries through its committed `seq_no`. The log stored that number only with the next append, so after a crash the last
batch of an idle copy looked uncommitted.

**Fix.** The node tells the log what it has applied. If no append carries that number within 100 ms, the log adds a retain record without entries, which
joins the next batch, or gets its own after another 100 ms. Earlier releases decode that record too.

**What remains.** A copy that crashes within those 200 ms, or before its primary has told it of the commit, still takes the batch for uncommitted. From cluster version 4 on,
[a second round](crash-after-commit-suppresses-alarm.md) closes that window.

**Test.** `TestIdleLogRecordsTheCommittedSeqNo`, which I saw time out without the record.

**Cost.** One lock of the log's mutex per applied batch, and at most ten records of about 35 bytes per second and copy.
