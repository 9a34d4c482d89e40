# An unlisted copy with lost writes was deleted while its primary ran release 0.4.0

**Found by** [a model-run test](../tests/unmarked-writes-and-abandoned-runs.md) on real processes, which lost 8 writes. Release 0.4.0 alone has the same loss.

**Trigger.** During an upgrade, two nodes return with old disks, and the third copy is rebuilt elsewhere. Its node then returns with this release, while the primary runs 0.4.0.

**Effect.** The node deleted the only copy of acknowledged writes, without an alarm.

**Cause.** Release 0.4.0 cannot answer a `LineageCheck`, and `mayHoldLostWrites` treated a question that it could not send as answered.

**Fix.** The copy stays until an upgraded primary answers, unless the node can prove the answer itself. A log that ends in the primary's term is a prefix of the primary's.
That proof passes to the next term if its primary was a verified member in the previous one, and has not restarted. The node keeps it only in memory, and loses it if it misses a term.

| Option | Verdict |
|---|---|
| State the limit in the manual | It was done first, and fixes nothing |
| Keep every unlisted copy | A move or a full disk would free no space during an upgrade |
| Keep it, unless the disk is full | A full disk would then cause the loss |
| Only the proof by the log's last term | A primary on a full disk is handed off, and may not store its successor's no-op. It would never be deleted |

**Cost.** A copy without either proof takes its space, and makes `_forcemerge` fail, until its primary is upgraded. If its own replacement needs that space, the rebuild waits as long. `drain` and `remove-node` wait for no deletion.

**Tests.** `TestUnlistedCopyWaitsForTheUpgradeOfAPrimaryThatMayLackItsWrites` fails without the fix, and so do five cases of `TestUnlistedCopyIsDroppedIfTheStatesProveThatAPreviousPrimaryHasItsWrites`.
The copy of `TestReturningNodeDropsUnlistedCopyOnlyIfMembersAreAlive` now ends in the primary's term, because its nodes report no version. The simulator has no nodes of release 0.4.0.

Two checks ran once on real processes, and are not in the suite. After the trigger, the copy stayed, `status` named it once the other nodes were upgraded, and an import restored the write; without the fix it was deleted.
And the only upgraded node of four deleted all 12 copies in a drain, and was removed. A full disk in a mixed cluster was not run.
