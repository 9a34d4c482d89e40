# The documented merge of daily indices keeps an older document, and reports success

**Found by** a model-run test of the clients and connectors, on `99148f8`.

**Trigger:** One key exists in two daily indices with internal versions: two writes on day 1, and one on day 2. Writers are stopped, as step 2 requires. syncset itself is the source of `--from-opensearch`.

**Effect:** `delivered` (version 1 of day 2) counts as "superseded" by `in_transit` (version 2 of day 1). Both imports exit with 0 and reject no line. 2 of 2 runs.

**Cause:** `internal/tools/transfer/write.go` `sendBulk` sends each `_version` as an external version, although internal versions start at 1 in every index.

**Control** (`--control`, exit status 0): the states have external versions.

**Fix.** No hit says whether its version is internal, so the import cannot choose the newer document. It now refuses to guess. `export --from-opensearch` writes each hit's `_index`.
A line from another index is rejected, not superseded, if the stored document differs and its version is below 2^30, so not a timestamp. The guide gives the order, oldest first, and `--replace-existing` for internal versions.

**Not built.** Rejecting every differing line with a lower version: a repeated import after later writes would exit with 1, which the manual rules out. Refusing to replace a lower version too: merges with small external versions would stop working.
So the order still matters. An older index that is imported later wins if its version is higher, as does an older hit of an alias over several indices.

**Elsewhere.** The same mistake in the recovery procedures is [fixed with flags](deleted-index-recovery-drops-newer.md). Lines without `_version` were already rejected.

**Test.** `TestMergeOfIndicesDropsNoLineWithAnInternalVersion` fails without the check.

**Cost.** With external versions below 2^30, a line of another index that really is older is rejected too.
