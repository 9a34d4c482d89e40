# recover-cluster does not detect a fork that has overtaken the original

**Found by** a model-run test of what [an earlier fix](bug-recovery-prefers-forked-history.md) left open.
Two of four copies acknowledged 100 writes. The only controller returned with an old disk, and the other two nodes accepted 200 writes and restarted. `recover-cluster` then exited 0 without `--accept-data-loss`, and the 100 documents were missing. With a shorter fork it refused.

**Cause.** States have no hash chain. `mayDescendFrom` compares counters and configurations, and the check of the copies compares `seq_no` values. This fork is ahead in both.

**Why it is open.** Detection needs a record of each state's ancestors, which was not tried. The fault model excludes the old disks that cause a fork.

**Test.** `tests/knownbugs/testdata/gaps/recovery-misses-longer-fork/repro.py`, which is expected to fail.
