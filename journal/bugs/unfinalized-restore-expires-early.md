# Before `finalize-upgrade`, new documents of a restored index expired early

**Found by** a model-run test of the fixes. `99148f8` has it too, and [the first fix](restored-index-expires-early.md) had predicted it.
At cluster version 3, the controller restarted during a restore. Then 100 documents were written to a shard that was already restored. With a retention of 25 s they were gone after 9.7 s, in 2 of 2 runs, but not without the restart.

**Cause.** The restore's age pause started at the leader's uncommitted reading. The state machine lowers that only from cluster version 4 on.

**Fix.** The process that handles the request sends its own committed clock if that is lower. A stale value is safe, because the restored stamps and the pause use the same one.
Cluster version 2 has no pause, and keeps the leader's reading.

**Test.** `TestRestoreBeforeTheFinalizationAgesNoDocument` failed without the fix; it does not cover the call in the HTTP handler. The finder's script passes, and so do restores with a controller and a node of `99148f8`.

**Cost.** None, and no format changes. A restore that a process of `99148f8` handles still has the bug.
