# A late disk report returned copies to a node that had released them

**Found by** [a model-run test](../tests/unmarked-writes-and-abandoned-runs.md), once, with `--failure-timeout=3s`. After a restart of the controllers, a formerly full node was given two copies, and lost them 5 s later.
Its logs were not kept, so the cause below is one that produces the symptom, and is not proven for that run.

**Cause.** A new leader learns a shard's size from its primary's disk report. It waited 3 s for those, and then took an unknown size as zero, which fits on every disk and ignores the headroom.
A node can wait 2 s before it dials a restarted controller, and reports once a second. With the default failure timeout, so late a node is usually declared down, and its return starts the 3 s again. With 3 s it stays up for at least 4 s.

In the planner's model, four of 24 shards had released a copy, and each other node had the primaries of two. One late report returned exactly two copies, and a timely one none.
The model kept them. A real disk that they fill releases them again after three reports, which would fit the 5 s.

**Effect.** Needless rebuilds, which can fill the disk and refuse writes for seconds. No write is lost.

**Fix.** The wait lasts at least five failure timeouts, which is the same 3 s by default. It still ends with the last report.

**Not chosen.** Without a bound, a node that sends no reports would stop the repair of its shards.

**Test.** `TestNewLeaderReturnsNoReleasedCopyBeforeItKnowsItsSize` fails without the fix.
