# Test of the term lineage, the floor and retention

A model-run test of [the term lineage](../term-lineage.md), [the controllers' floor](../controller-floor.md), [the expiry watermark](../expiry-watermark.md), [time marks](../time-marks.md) and [salvage](../record-merge.md),
by a reader who had not written them. It took an hour on eight cores of a busy machine. The quarantine, disk stamps, one round and log copies were added during it, so only its second half covers them.

## Finds

| Find | Evidence | Fix | Test that fails without it |
|---|---|---|---|
| After two old disks and a `recover-cluster` without the intact node, that node deleted the only copy of acknowledged writes, and `status` said "No problems" | 4 of 24 random runs, and none of them afterwards | A new history no longer counts as the operator's consent. The copy asks the primary unless it is kept, or was discarded since | `TestCopyWithLostWritesIsKeptWhateverElseHappensToIt` |
| A damaged copy, and one that an earlier primary had answered, were deleted without asking | By reading; in a unit test only | Both ask | The same |
| `drain` and `remove-node` removed a node with such a copy, after which nothing named the writes | On real processes | `remove-node` refuses it | `TestDrainedNodeWithLostWritesIsRemovedOnlyAfterTheirDiscard` |
| After a recovery of diverged states, a shard from the rejected history expired documents by the other history's clock | A document expired after 7.7 of 30 s. After 33 s without the fork, and with the fix | The recovered clock and watermark are the lower ones | `TestRecoveryTakesTheClockOfAHistoryFromWhichAShardContinues` |
| A node could never start after such a recovery, because another node's copy had the id of one of its own | Eight recoveries in one random run | Only a conflict on the node itself counts | `TestNodeStartsAfterARecoveryWithACopyWhoseIDAnotherNodeHas` |
| A cluster was started from images, and a later snapshot was restored. A consumer skipped restored documents and kept lost ones | On real processes | A shard's manifest names the cluster state, and a restore checks that it is an ancestor | `TestCursorOfARolledBackClusterRereadsALaterSnapshot` |
| [The same with two nodes' images alone](../bugs/restore-after-undetected-old-disks-skips-changes.md) | Repeated, and absent with intact disks | A later change; see that entry | The same |
| A retention that was removed, set again and then shortened was late, because the marks had been thinned by the time without it | 13.4 s late at a bound of 6.9 s, and 1.3 s with the fix | The primary exempts those marks from thinning | `TestTimeWithoutARetentionDoesNotWidenEarlierMarks` |
| [A purged deletion was undone silently](../bugs/separate-salvage-revives-purged-deletion.md) | Known from an earlier test | A conflict or a failed import | See that entry |
| A retry through a second recovery got another node's result | Simulator seed 27544, reported by another run | The rule uses the recoveries around the request's start | `TestRetryAfterARecoveryNeverGetsTheResultOfAnotherNodesRequest` |
| Beside a log copy, `salvage` omitted a write that an unverified primary had replaced | By reading; in a unit test only | Both kinds of copy use one function | `TestEntryThatAnUnverifiedPrimaryReplacedIsUnconfirmedBesideALogCopy` |
| The manual said that no unconfirmed line of an index with replicas had been acknowledged | With one round, three random runs had such lines | The manual | |

**Wrong first fixes.** The snapshot first named the state version after its start. That version belongs to another leadership if the start is a new leader's first change, so consumers read everything again without need.
`TestCursorKeepsItsPositionInASnapshotOfAnotherLeader` covers that. The check of purged deletions first also reported purges that the shard had applied itself.

## What held

| Target | Runs |
|---|---|
| Retention | 18 runs of 4 to 5 minutes, with 2,800 to 4,900 writes each. The retention changed between 10 s, an hour and none. Faults: kills, pauses, empty disks, full stops, `recover-cluster` under load, log copies, restores, salvage and import, swaps with release 0.4.0, and the finalization. `_mget`, field queries, the feed, counts, scrolls and `verify` agreed. Nothing expired early, or returned except as listed below. Expiry was at most 2.9 s late, and no tombstone of 12 s was purged before 12.1 s |
| Forks | Over 100 random runs with old disks of nodes and controllers, and then drains, overrides, recoveries with missing nodes, `accept-data-loss`, salvage, import and discard. About a quarter began with a rollback and a second upgrade. Every write that was on a disk had to stay readable or be named, and a consumer had to end with the index's content |
| The floor | 14 runs of five steps with 1, 3, 5 and 6 controllers: old disks of some or all, overrides beside starting nodes, an old controller or node after a recovery, and a replaced controller |
| Formats | A snapshot with a partly expired partition kept exact counts when it was restored at version 4 and by release 0.4.0, through a rollback, merges and the finalization |
| Full disks | A shortened retention freed a full disk from inside a partition. A diverged copy on a full disk stayed while its shard's documents expired |
| Simulator | 15,000 seeds with forks. Four failures were errors of its checks, below. Two more passed after another change of the simulator |

The clocks of real processes jumped only by pauses, because the machine's wall clock could not be set.

## Limits that the runs showed

- After a rolling upgrade, a replica that flushed its current term under 0.4.0 lacks that term's id. In 5 of 8 such runs, an import listed lost updates as conflicts instead of applying them. The next change of primary ends that.
- A member from another history was promoted in two runs that forced it. Reads then returned its history, the cursor got 410, and `status` named the other two copies, which kept their writes.
- Before `finalize-upgrade`, an import through a primary of 0.4.0 stores missing keys, and so brought back expired documents.
- At version 4, a recovery without a node still lets that node delete its unlisted copy, because no discard is recorded there.
- A listed copy that has diverged keeps its shard at two copies until the operator discards it, even beside a spare node.
- If `accept-data-loss` makes a node the sole member, and that node crashes before it has saved its incarnation, it is taken for an old disk. The operator repeats the command. [A later change](../seeds-of-version-5.md) removed that case from cluster version 5.

## Second reading of the changed tests

| Test | Verdict |
|---|---|
| The deleted scenarios `hazard_07`, `hazard_12`, `hazard_19_read_of_inherited_entry` and `feed_waits_for_noop` | **Restored.** Their forms between two rounds now run only at version 4, and one round makes the originals apply at version 5 |
| `scripts/rehearse-runbook` | **Restored.** It no longer ran `override-recovery`, which no other test does with TLS. It passes |
| `TestRemovalOfRetentionIsAcknowledgedOnceEveryShardHasCaughtUp` | **Corrected.** It failed in 5 of 6 runs, because its retention had not reached its first tick, so nothing could be due |
| `TestUnsavedTermOfAnotherHistoryIsDetected` | As strict for the data. The node no longer exits, so the test requires the diverged copy, and still the refused recovery |
| `TestCursorOfALostEntryIsRefused` | Stricter: it requires the exact position where it had allowed a reread |
| `TestBeforeFlushReturnsBeforeEntriesAreDurable`, `TestLogRangeIsRecordedOnlyAfterTheFinalization`, `TestNoNodeIsSlowBeforeTheUpgradeIsFinalized`, `commit_record_after_finalization` | Rightly deleted with their hook or their cluster version |
| The tests that override the floor | As strict: they first require the wait, and then keep every earlier assertion |
| The four deleted tests in `cluster/recovery_test.go` | Covered by the table of `TestRecoveryComparesTheLineagesOfTheCopies`. The two changed expectations follow more copies, or the one with the writes |
| `TestRecoveryOfDivergedHistoriesKeepsTheWritesOfBoth` | As strict, with the documented flag |
| The scenarios `retention_removed_*` | They still test version 4. `retention_watermark_*` and the checker's stricter rule cover version 5 |
| The simulator's checks | Stricter, because they resume after a loss. A consumer that was rewound after a loss is still not checked for completeness |

This test changed two checks of the simulator itself, which need a second reader. A log copy no longer counts the writes before its start as its own (seeds 1129051 and 2231185).
The false mark after an unsaved `accept-data-loss` is exempt, and the simulated operator repeats the command (1164768 and 2286295).
