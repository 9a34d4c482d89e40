# A test of the proofs about unmarked writes, and of abandoned snapshot runs

This is a model-labelled test by a reader who had not written the code. It ran from 13:00 to 14:01, on three cores of a busy machine, and followed the main branch from `59cd828e` to `f1a06e2d`.
It aimed at five changes of that day (`96f49f6b`, `2391462a`, `66ad66ef`, `cbaad240` and `61fb7d14`), and then at recovery, salvage and retention through the runbook's commands.

## Finds

| Find | Evidence | Fix |
|---|---|---|
| [`recover-cluster` dropped the unmarked writes of a later term without asking](../bugs/recovery-drops-unmarked-later-term.md). It needs two old disks, and predates those changes | 21 of 12,000 simulated scripts, and real processes | `6ac38cef` |
| The guarantees said that an intact copy always logs the alarm before `finalize-upgrade`. An unlisted copy cannot ask a primary of release 0.4.0, and is deleted without one | With three old disks, 8 writes were lost without a warning. Release 0.4.0 alone lost 17 in that way. With all processes upgraded, `status` named the copy | [Such a copy now stays](../bugs/unlisted-copy-deleted-under-previous-primary.md), and moved copies are still deleted |

## What held

Random scripts in the simulator combined deposed primaries, power cuts just after an acknowledgement, old disks, repeated recoveries, log copies, handoffs, restores and `finalize-upgrade`.
A recovery without risks had to keep every acknowledged write of a reported copy. No node could drop such a write, or classify it as routine, while its primary lacked it.

| Subject | Method | Result |
|---|---|---|
| The term ranges, and verified promotions | About 20,000 scripts | About 3,000 reached a proof across an unverified term. None was wrong at cluster version 5 |
| Two or three old disks of four, with TLS and a gateway | Up to six crashes, failovers, recoveries or replica changes followed. The script then salvaged and imported only from the nodes that `status` named | 79 cycles, of which 53 lost writes. Every write that had reached the intact node returned |
| The same, upgraded from 0.4.0 | Some cycles finalized in between | 16 cycles and 9 losses, all repaired |
| The same, with an old controller disk too | Nodes that exited led to `recover-cluster` | 50 cycles and 35 losses, all repaired |
| One old disk in a mixed cluster | Each start chose release 0.4.0 or this one at random, except for one node and for a controller before a recovery | 13 cycles and 14 recoveries, without a loss or `--accept-data-loss` |
| Abandoned runs of a policy | 87 crashes, pauses, edits and recoveries within 0.3 s of a start record | 29 records were deleted, and none of the 86 complete snapshots. None was listed as `FAILED`. Each restored snapshot had all earlier writes |
| A policy's real failure | A full repository, then a crash and a recovery | The `FAILED` snapshot stayed |
| The deletion delay | A full tmpfs, `--failure-timeout=3s`, and a restart of all controllers or of the node | 4 of 24 shards lost a copy in four runs. The commit before the fix took 8 |
| Retention | Recoveries, also directly after a raise, one old disk, and imports of expired salvaged lines | Of 16,500 documents, none expired early, returned or stayed overdue |
| Three damaged copies of a restored index, with TLS | The runbook, with recoveries between its steps | In four runs, all 3,900 documents were exact, and no deleted one returned |

**Limits that the scripts reached.** If every member's disk is old, a write can remain only on a copy that had left `in_sync` without its commit mark. If the promotion then precedes `finalize-upgrade`, no unverified term is recorded, and a later recovery does not name that copy.
One script showed that, and [cluster version 4 lacks the evidence to prevent it](../contradictions.md#unmarked-writes-from-before-finalize-upgrade). In another, the ranges were right, but no disk had the write any more.

**Wrong guesses.** Eleven scripts seemed to drop or evict a lost write. In the eight that were traced, the copy was a log copy that began after that write, or the primary still had the write, and all disks were reverted later.

**Seen once.** In one of three runs with restarted controllers, the full node was given two copies 14 s after its deletions, and lost them 5 s later. No write was refused, and its logs were not kept.
[A late disk report](../bugs/late-disk-report-returns-copies.md) does that in the planner's model, and is fixed.

## Second reading

| Test | Verdict |
|---|---|
| `TestOnlyAnUnverifiedPromotionOrARecoveryRecordsItsTerm` | The reversal is right. In the former case, member 1 was still verified and had replied, and an unverified candidate must reach every reply. The test still requires a recorded term once both have restarted |
| `TestInterruptedReleaseTakesNoSecondBatch` | Stricter. The former case remains, with the same 30 s |
| `TestRebuildPrefersASlowNodeToTheRackOfThePrimary` | Strict enough: the longest waits are 600 and 402 ms, and the limits 1 s and 420 ms |
| `TestRebuildLeavesASlowNodeWhoseDiskHangs` | It did not bound the writes during the first 30 s of the hang, which wait up to 988 ms. **It now allows 2 s**, like the other tests of a failed member |

**`6ac38cef` is correct**, by a model-labelled reading of a second reader, who had not written it. It only adds a condition to a proof, so it can name more copies and never fewer.
Within the fault model the chosen log is the highest. A copy that does not end in an earlier term is then its prefix, and never reaches the proof, unless it is damaged or a log copy, which `describeRisk` names first.
The simulator's check became stricter, and the commit's mutation is detected.

## Not covered

Power cuts on real processes, S3, standby indices, tombstone purges, and copies of more than 20 MB. The rebuild on a slow node was only read, and run in its own tests.
Before `finalize-upgrade` there is no log copy, so writes wait for that slower rebuild; this was not timed. The random scripts were not added to the test suite.
