# A repeated `_forcemerge` fails for space that only the flush reserve holds

**Found by** a model-run test of the fixes, at `7d87361`. This is the rest of `journal/bug-flush-reserve-fails-force-merge.md`. It loses no data, and a further request succeeds.

- **Promise:** D18: only a merge whose output does not fit fails `_forcemerge`.
- **Cause (from reading):** `run.lackOfSpaceTime` in `internal/engine/storage/merge_scheduler.go` is never reset. After one real lack of space, a later forced merge that starts with the same run reports its first measurement, which still includes `flush-reserve`.
- **Steps:** `_forcemerge` fails with 130 MiB free. Write 20 MiB, free enough space (192 MiB), and repeat it.
- **Expected:** success.
- **Got:** "the disk lacks space for a merge" in 4 of 5 attempts. On `83201bd`, 0 of 5.
- **Control:** without the first `_forcemerge`, 0 of 5.

**Open.** No fix has been tried. Its script in `tests/knownbugs` is expected to fail.
