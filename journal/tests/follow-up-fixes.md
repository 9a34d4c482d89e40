# A model-run test of the follow-up fixes

**Scope.** `e788a4d`, `907b530`, `d8d3a11`, `51017e0`, `69e67f5`, `53abd5a` and `28e1569`, with unchanged programs at `544ca26`. `9cae6ca` and `84ce4ba` were only read.

**Tried.** About 15 minutes of random changes of one to six controllers under faults; 7 minutes of random recoveries and moves under checked load; 140 rounds of kills
during large writes and `_forcemerge`; and a restarted single controller with its commands. Some runs were mixed with `99148f8`. None of these runs showed a lost write or a wrong read.
Not tried: 150 nodes, `finalize-upgrade`, full disks, and the loss of unsynced data.

**Found.** `99148f8` has all three. The first has been [fixed](../bugs/leftover-admitted-after-recovery.md) since.

- After `recover-cluster`, a leftover directory is admitted if its node is down and has verified no replica since. An index without replicas was green without 14 of 14
  later writes. `isIdleSinceRecovery` skips shards with one member; the parent of `907b530` refuses the leftover.
- A paused node deletes a shard's last copy if that copy was unlisted before the pause, and all members were lost during it. `51017e0` checks only newly unlisted copies.
- After a crash right after a move, `recover-cluster` calls the moved copies missing. `--accept-data-loss` then lost nothing.

**Changed tests.** None is weaker. `TestOversizedCopyIsDroppedOnlyIfItsShardCanSpareIt`, `TestHungFlushIsOverdueUntilItEnds`, `TestEvaluate` and
`TestDefectInLastSyncedBatchIsDamage` assert more, and `TestReturningNodeDropsUnlistedCopyOnlyIfMembersAreAlive` is as strict. The new tests passed 8 of 8 runs on a shared machine.
`84ce4ba` deleted the only script that checks the refused dial of a clone's gateway.

**Leads, each seen once.** A repeated `init` of `99148f8` did not finish in 12 s at a restarted single controller without nodes. In a mixed group, an old disk waited for a removed
peer; a similar sequence passes on this release and fails on `99148f8`. Two of three controllers got old disks within 3 s, one with a replaced id and address, and none led for 30 s.
By reading, a leader's newer report could still block a second upgrade; two attempts did not show it.
