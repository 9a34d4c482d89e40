# An intact copy is replaced without an alarm once the new history is trimmed (open)

**Found by** a model-run test of the fixes. Two of three nodes returned with old disks, wrote more than `--log-retention-size`, and restarted.
The intact third was then replaced by a new copy, with green health and no alarm. With a retention that kept those writes, it logged the alarm. Commit records make no difference.

**Cause.** The primary knows the term at a `seq_no` only for its own term and from its log. Without either, a diverged copy looks like one that is merely behind.
By the code, a log that starts exactly after the copy's position lets the copy [join with other documents](bug-intact-copy-joins-longer-history.md); that was not run.

**Attempt, not merged.** No new format is needed: `Summary.TermStarts` has the starts of the last 128 terms. In the attempt, `follower.resumeAfter` probes with a listed start
whose term is above the copy's and whose `seq_no` is at most the copy's. The script and a new scenario then showed the alarm. Merging required 20,000 simulator seeds to pass,
and seed 13072 failed, with the same trace as without the change: a primary chosen by `recover-cluster` lacked a commit record.
An alarm for every copy that is behind the log would fire after each long outage. Two old disks are outside the fault model.

**Test.** `tests/knownbugs/testdata/gaps/trimmed-log-suppresses-alarm/repro.py` is expected to fail.
