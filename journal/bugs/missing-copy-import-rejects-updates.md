# After a recovery without the newest copy, its salvaged updates are rejected

**Found by** a model-run test of the fixes. It was the cost of [another fix](diverged-import-undoes-later-write.md).

`recover-cluster --accept-data-loss` ran while the in-sync nodes were down, and no history had diverged. After their return, the import of their salvage stored new documents, but rejected an update and a deletion
that conflicted with nothing, and exited with 1. `ba7de9f` imported the update. One earlier restart of the primary is enough, so it affects nearly every such recovery, unless the versions are timestamps.

**Cause.** A line from before a recovery replaces only records of term 1.

**Failed attempt.** `salvage` let a line replace the current copy's last record of a key if the kept copy had it too, with the same position, version and source. On real processes, 1,985 of 2,000 salvaged updates were imported,
but none after a `_forcemerge`. It was undone, because it [silently replaced a write that two histories had both made](salvage-replaces-equal-write.md).

**Fixed** in 0.5.0: [the lineage gives the fork](../record-merge.md). The test is `TestCopyThatARecoveryLackedIsImportedWithoutConflicts`.

**Why the records cannot decide.** The kept copy has `y` at seq_no 2 and `x=c` at 3, and the current one has `x=b` at 1 and the same `y`, all in term 2. Either the kept history replaced `x=b`, or it had diverged,
wrote `x=a` at 1, and received the same `y`. The tables are equal in both cases, and in the second an import would silently replace an acknowledged write. So an identical record of another key permits no overwrite.
A term's origin would decide it, but it leaves with the log, and a rebuilt copy never has it.

**Rejected.** Applying the limit only if the recovery saw a divergence would miss a diverged node that was down. Undoing the limit would bring back a silent overwrite, whereas a rejection names each line and loses nothing.
