# Review of slow nodes and background work (model-labelled)

A model that wrote none of this code read the diffs of [slow nodes](../../docs/failure-detection.md#slow-nodes), of the background scheduler, of the bulk window and of
the refactorings that followed. It reproduced its suspicions in the simulator, and measured no real machine.

**The code is safe to ship switched on.** The review found no path that weakens a promise. Both faults below cost redundancy or time, and no write.

## Faults found

The tests are in `tests/simulation`, and each was seen to fail before its fix.

| Fault | Fix | Test |
|---|---|---|
| Under steady writes, a slow copy that was over 150 ms late was never added back, because an addition must catch up within a quarter of the failure timeout. Without room for a rebuild its shard kept two copies for ever, and the drain of another member never ended | A slow copy that its shard cannot spare gets the whole failure timeout | `TestCopyWithALongDelayIsAddedBackAfterTheRebuildDelay`, `TestDrainAddsACopyWithALongDelayBack` |
| Any two stalls in 5 s restarted a probation, even those that every node had. A recovered node stayed slow, and all of its copies were then rebuilt | Its stalls count only at twice the share of the rest of the cluster | `TestRecoveredNodeReturnsWhileAllDisksStallPeriodically` |

After the fixes, 6,000 new seeds with slow nodes passed, with 4,147 verdicts, 3,808 removals and 3,815 additions.

## Limits that remain

The first four were seen in the simulator.

- A node that cannot keep up at all is not added back: one with a saturated disk stayed out, and one that was 500 ms late was removed again. Without room for a rebuild, its shards keep two copies until an operator acts.
- A rack failure beside a node that was 250 ms late held writes for 894 ms. With 30 ms it is within 500 ms.
- A node whose copies were all rebuilt elsewhere has no traffic to judge it by. It returns when its probation ends, gets copies and primaries, and is declared slow again. Each cycle moves data; the doubling probation spaces them up to 20 minutes apart.
- One bad link starts no verdict, but keeps a slow node from returning until its copies are rebuilt.
- From the fifth verdict on, the probation exceeds the default `--rebuild-delay`, so the copies are rebuilt even if the node keeps up.
- A new leader starts both the doubling and the rebuild delay again.
- No change replaced a connection whose TCP retransmissions had backed off, as the design asks. [One does now](../slow-machines.md#wrong-guesses).
- The log's segments, of 16 MiB, are unlinked outside the scheduler, and catch-up from the log keeps its own rate limiter.

## Checked without a finding

- A slow member leaves only through the existing removal, which is conditional on `config_version` and keeps `min_in_sync_copies`. The primary's required set ignores slowness, and a requested addition is never withdrawn.
- A removal needs all other copies of the target in sync, so two slow members cost a shard one copy.
- Before cluster version 3, nodes send no latency report and the leader ignores any, so no verdict or new command can exist.
- A slot of the scheduler is a lease of 2 ms, so a hung disk, repository or peer cannot hold one. Waiters are ordered by due time, so none starves.
- A table is truncated only after its last version is released, its unlink has succeeded and it has no other link.
- A transfer refills its chunk buffer only after the previous chunk is consumed, and `CopyFile` returns its buffer after the last write.
- The shared quorum rounds and state checks still start after each caller's call, and every admin request still gets a new id.

## Changes to tests and behaviour

- The tests of the 50 ms limit and of the refill per tick were deleted with their code. No fault test's limit was raised.
- The bulk window's new test lowered its minimum from a third to a quarter of the allowed window, when the window's target was lowered.
- One refactoring changed an answer: the status page's summary now also has the leader's name, the state version and the shard counts.
