# After a recovery without the newest copy, its salvaged updates are rejected

**Found by** a model-run test of the fixes. It is fixed while the salvaged copy has the replaced record, and open otherwise. It is the cost of [another fix](bug-diverged-import-undoes-later-write.md).

`recover-cluster --accept-data-loss` ran while the in-sync nodes were down, and no history had diverged. After their return, the import of their salvage stored new documents, but rejected an update and a deletion
that conflicted with nothing, and exited with 1. `ba7de9f` imported the update. One earlier restart of the primary is enough, so it affects nearly every such recovery, unless the versions are timestamps.

**Cause.** A line from before a recovery replaces only records of term 1.

**Fix.** `salvage` compares the kept copy with a current one. If the current copy's last record of a key is also in the kept copy, with the same position, version and source, the kept history has replaced
that very record. The line's limit is then its position. The primary checks the limit, so a client's later write stays. The line format and the import are unchanged.

**Test.** `TestLineReplacesARecordOnlyIfBothHistoriesHaveIt`, seen to fail without the fix. On real processes, 1,985 of 2,000 salvaged updates were imported, and the 15 that clients had also changed were rejected.

**Open.** Once a merge has removed the replaced record and the log no longer has it, the line is rejected as before: all 2,000 were after a `_forcemerge`. Import those lines with `--replace-existing` before clients write again.

**Why the records cannot decide that case.** The kept copy has `y` at seq_no 2 and `x=c` at 3, and the current one has `x=b` at 1 and the same `y`, all in term 2. Either the kept history replaced `x=b`, or it had diverged,
wrote `x=a` at 1, and received the same `y`. The tables are equal in both cases, and in the second an import would silently replace an acknowledged write. So an identical record of another key permits no overwrite.
A term's origin would decide it, but it leaves with the log, and a rebuilt copy never has it.

**Rejected.** Applying the limit only if the recovery saw a divergence would miss a diverged node that was down. Undoing the limit would bring back a silent overwrite, whereas a rejection names each line and loses nothing.
