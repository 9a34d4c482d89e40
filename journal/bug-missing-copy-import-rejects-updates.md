# After a recovery without the newest copy, its salvaged updates are rejected

**Found by** a model-run test of the fixes. It is open, and is the cost of [another fix](bug-diverged-import-undoes-later-write.md).

`recover-cluster --accept-data-loss` ran while the in-sync nodes were down, and no history had diverged. After their return, the import of their salvage stored new documents, but rejected an update and a deletion
that conflicted with nothing, and exited with 1. `ba7de9f` imported the update. One earlier restart of the primary is enough, so it affects nearly every such recovery, unless the versions are timestamps.

**Cause.** A line from before a recovery replaces only records of term 1.

**Not undone,** because the earlier rule replaced an acknowledged write silently, whereas this one names each line and loses nothing. Import those lines with `--replace-existing` before clients write again.
The message does not tell them from real conflicts with later writes.

**No small fix.** Applying the limit only if the recovery saw a divergence would miss a diverged node that was down, which looks the same as this case. No fix was attempted.
A node that has both its kept copy and a new one could prove that a stored record is common, from an equal position and source in both.

**Test.** `tests/knownbugs/testdata/gaps/missing-copy-import-rejects-updates/repro.py` is expected to fail.
