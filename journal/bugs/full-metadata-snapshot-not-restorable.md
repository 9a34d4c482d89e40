# The snapshot of a cluster at its metadata limit does not restore into an empty cluster (open)

**Found by** a model-run test. `tests/knownbugs/testdata/snapshots/full-metadata-snapshot-not-restorable/repro.py` is expected to fail. No fix has been tried yet.

**Cause:** `computeRecordGrowth` (`internal/httpapi/catalog/metadata_size.go`) exempts definitions of at most 1 KiB, so that a full cluster still creates its daily indices, and exceeds 16 MiB.
`createIndices` (`internal/httpapi/snapshots/restore.go`) creates the batches in name order. Small indices that come first count against the limit of the large ones that follow. The check in `buildIndices` omits them, and so passes.

**Steps**

1. Create 32 indices with mappings of 511 KiB, and then 60 small ones whose names sort before them. All are accepted.
2. Take a snapshot, and restore it into an empty cluster. Repeat the request, as its error advises.

**Expected:** all 92 indices are restored.

**Got:** every request gets 400, "exceeds the limit of 16777216", and the last large index is missing.

**Repeated:** 2 of 2 runs.

**Control:** the small indices' names sort last. The restore succeeds.

**Suggested fix:** create the indices that the limit applies to first, and the exempt ones last.
