# One directory without an intact catalog fails the whole `salvage` (open)

**Found by** a model-run test. `tests/knownbugs/testdata/followup/salvage-needs-catalog/repro.py` is expected to fail. No fix has been tried yet.

**Cause:** `sorter.addCopies` (`internal/tools/salvage/copies.go`) returns the error of `storage.OpenSalvager`, whereas it adds those of all other unreadable files to `skipped`. The operator can omit that directory, but its intact tables, manifests and log then cannot be salvaged at all.

**Steps**

1. Store 2,000 documents in three copies, and stop the nodes.
2. Flip one bit in each of the two catalog files of one node.
3. Run `salvage` with all three directories.

**Expected:** all 2,000 documents, and a warning.

**Got:** "has no intact catalog", exit status 1, and no output.

**Repeated:** 4 of 4 runs.

**Control:** with one corrupt catalog file, all are exported.

**Suggested fix:** add the error to `skipped`, and continue. Find that directory's copies from its saved state, its log and its manifests.
