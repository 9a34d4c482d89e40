# A copy that crashed right after a commit truncates it without an alarm

**Found by** a model-run test of what [an earlier fix](bug-intact-copy-truncated-without-alarm.md) left open.
All three nodes crashed right after a `_bulk` of 100 documents, and two returned with old disks. The intact third then discarded the documents and joined, with green health and no alarm. With the crash 2 s later, it refused and logged the alarm.

**Cause.** An idle log records the committed `seq_no` up to 200 ms after the commit. After an earlier crash, the last batch looks uncommitted.

**Why it is open.** Closing the window would take a second round of replication before each acknowledgement. The fault model excludes two old disks.

**Test.** `tests/knownbugs/testdata/gaps/crash-after-commit-suppresses-alarm/repro.py`, which is expected to fail.
