# A shard whose two complete copies stall waits at each stall (open)

**Found by** the scenario `rack-and-stalling-disk-pair`, whose p99 rose from 0.5 to 1.1 s with [log copies for slow members](../log-copies-for-slow-members.md). Nothing is lost.

**Cause.** A log copy cannot lead. Each stall of the primary therefore costs a promotion of the other slow copy, and while both stall, the shard waits until one ends.
In a trace of the simulator, the waits above a second fell in overlapping stalls. Only a third complete copy helps, and its rebuild starts after `--rebuild-delay`.
Nearly empty shards escape sooner: a moment without a working log copy starts an urgent rebuild, which ends at once. That probably also explains the earlier, lower p99.

**Reproduction.** `tests/knownbugs/testdata/gaps/both-complete-copies-stall/repro.py` has shards of 1 MB and slow rebuilds. 355 writes of its last 30 s took 0.5 s or more. With `--control`, both disks are in one rack, and none did.

**A possible fix** is to rebuild such a shard at once, and to keep that rebuild when a slow member returns. It costs a whole copy of each such shard for stalls that may last only seconds, read from a stalling disk.
