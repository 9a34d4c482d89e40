# A conflict right after `finalize-upgrade` was answered without commit records

**Found by** 200,000 seeds of the simulator, run after [the second round](crash-after-commit-suppresses-alarm.md) was added. Four failed, all with P7: a verified member had no commit record
for an acknowledged `seq_no`. Three were this bug, and one was an error of the checker. Neither was shown on real processes.

## Seeds 67133, 86679 and 128878: the product

A write was acknowledged after one round, at cluster version 3. The first write request of that shard at version 4 conflicted with it, and was answered before the members had a commit record.
On a real node that needs the conflict within about 250 ms of the write, since the log then records the commit by itself. A crash at that moment and two old disks would have suppressed the alarm.

**Cause.** Without a second round, the recorded checkpoint follows the applied position, and it never decreases. A result that logs nothing was therefore already covered by it.

**Fix.** Once commit records are needed, results wait for `secondRoundCheckpoint`, which only completed second rounds raise. That also covers a shard that gets its first replica, and the end of a restore.
Additions still use the recorded checkpoint. Lowering that one instead would have let a copy join without a record for the earlier writes.

**Tests.** The scenario `commit_record_after_finalization` fails without the fix, which a mutation shows. `TestFixedBugsStayFixed` has the three seeds.

**Cost.** Such a result waits for one log sync on each copy, once per shard. No format changes.

## Seed 13072: the checker

A recovering copy received 319 entries during an fsync of 3 s. Then all controllers were lost and all nodes crashed. The entries survived without a commit record, and `recover-cluster` made that copy the primary,
because it had the highest position. The check failed when its no-op committed, before its term had released any result.

The copy was not in sync when those writes were acknowledged, so P7 promises no record on it. Nor can the recovery help: the copy's disk is the same whether or not it becomes the primary, and it logs the record as soon as its no-op commits.
The checker meant to exempt this case, but set the exemption only for promotions in the consensus log, which a recovered state bypasses.

| | Before | Now |
|---|---|---|
| The exemption starts | When an unverified member is promoted | Also when `recover-cluster` chooses a primary that was no verified member in the lost state, or whose node got an old disk. Other recoveries are checked as before |
| It ends | With a result above the `seq_no` that was committed then | Also with any result of the new term that has a `seq_no`, such as a retry or conflict that names an inherited entry |
| A result triggers the check | If it raises the acknowledged `seq_no` | Also if it is the first of its term |

Without the last two rows, the new exemption would have covered results of the new term, for which the records are promised. They found nothing more: a mutation that skips the second round of a term's no-op
fails the same 112 of 1,500 seeds with both checkers. The four earlier mutations of the second round are still detected. `TestFixedBugsStayFixed` has the seed.

## Result

Seeds 0 to 199,999 all pass at `4f7be2e`.
