# A leader with a slow disk stayed the leader, unreported

**Found by** a model-run test, and reproduced by another. With syncs of 900 ms on the leader, `status` said "No problems", an administrative change took 3.6 s,
and a crashed primary's writes waited for 3.7 s. Nothing was lost.

**Cause.** Raft's library writes an entry to the leader's log before it replicates it, and each write has two syncs. At 1.8 s it stays below the 2 s after which a leader counts as hung.

**Fix.** Each controller syncs one byte every second, and reports the lowest of the last three latencies. From 250 ms on, `status` names its disk. A leader with such a disk hands over to the fastest voter,
if a majority is at least four times as fast. In the script, that took about 5 s, also for an idle leader, and the failover then took 60 ms.

**Wrong at first.** The slow disk was named only if the controller had no other problem. For some seconds after the handover it has no leader, and `status` then blamed the election.

**Not chosen.** A lower limit for hung writes would depose every leader in turn if all disks are slow. Timing the log's own writes misses an idle leader. A test write to the database would delay the log's writes beyond that limit.

**Remaining.** A failover in those first seconds is still slow. A controller hands over at most once in ten minutes, and [only to one that the nodes reach](slow-leader-hands-over-to-unreachable-controller.md), which needs cluster version 4. A controller of `99148f8` reports no latency, and does not count as fast.

**Test.** `TestLeaderWithSlowDiskHandsOverOnlyToAFasterMajority`.

**Cost.** One sync per second on each controller, the file `sync-probe`, and a field in `ControllerStatus`. A controller with a slow disk makes health yellow.
