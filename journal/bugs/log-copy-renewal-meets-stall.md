# The renewal of log copies exposes writes to a stalling disk (open)

**Found by** a run with two stalling disks and 1,100 shards, in which single writes waited 0.6 s long after [log copies had replaced both nodes](../log-copies-for-slow-members.md). Nothing is lost.

**Cause.** A log copy is renewed after a minute by adding the slow member back. Writes need that member from the start of its addition until the next log copy is verified.
All shards of a node are due at once, so that takes seconds, and can overlap a stall. In a model-run repetition, the waits above 0.5 s began 62 s after the first stall, when the leader logged hundreds of additions on the stalling nodes, and ended 7 s later.
With 18 shards, the simulator's longest wait is 0.14 s, the time until the leader lists the shard again.

**Reproduction.** `tests/knownbugs/testdata/gaps/log-copy-renewal-meets-stall/repro.py` had 13 such waits, in seconds 65 and 68, and none between seconds 4 and 64. It needs a stall during the renewal, so it does not always fail.

**A possible fix** is to advance `log_start` to a position that the base copy has proven, which needs no addition. That is a new transition of the protocol.
