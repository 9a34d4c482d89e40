# `recover-cluster` misses a divergence that ended before its nodes saved their state

**Found by** a model-run test of the fixes. It is open, and `99148f8` has it too. It needs controllers with old disks, which is outside the fault model, and is a case that [an earlier fix](bug-recovery-misses-longer-fork.md) misses.

A primary had three members removed, acknowledged 10 writes with the fourth, and both crashed at once. The three continued under an old controller disk, and wrote 30 documents.
`recover-cluster` exited with 0 and without `--accept-data-loss`. The 10 writes were missing, and their copies were not marked as kept. If the crash is 3 s later, it names the divergence.

**Cause.** A removal is saved lazily, so no saved state shows the first history. The check of the logs compares a copy's committed `seq_no` only with the end of the chosen log, which was longer.

**No fix was attempted.** The logs do prove it: the copy has committed entries of term 1 beyond the start of the chosen copy's term 2. A `CopyReport` would need the starts of its terms.
Until then, copy the data directories of nodes that may have diverged before the recovery, and run `salvage` on those copies.

**Test.** `tests/knownbugs/testdata/gaps/recovery-misses-short-divergence/repro.py` is expected to fail.
