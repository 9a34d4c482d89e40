# recover-cluster rebuilds an intact member after a failover that no node has saved

**Found by** a model-run test of what [an earlier fix](bug-recovery-discards-member-of-earlier-term.md) left open.
All processes were killed 50 ms after a failover, and the controller lost its disk. The primary restarted 2 s after `recover-cluster`. The shard was still unavailable after 15 s, and `status` said "a promotion waits for its Raft entry". With the crash 3 s after the failover, the shard returned.

**Cause.** A member that lacks the highest term stays listed only if a saved cluster state has that term. Otherwise an empty member replaces it, which counts in a promotion only once it is rebuilt.

**Test.** `tests/knownbugs/testdata/operator/recovery-after-unsaved-failover/repro.py`, which is expected to fail.
