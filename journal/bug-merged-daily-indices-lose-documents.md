# The documented merge of daily indices keeps an older document, and reports success

**Found by** a model-run test of the clients and connectors, on `99148f8`.

**Trigger:** One key exists in two daily indices with internal versions: two writes on day 1, and one on day 2. Writers are stopped, as step 2 requires. syncset itself is the source of `--from-opensearch`.

**Effect:** `delivered` (version 1 of day 2) counts as "superseded" by `in_transit` (version 2 of day 1). Both imports exit with 0 and reject no line. 2 of 2 runs.

**Cause:** `internal/tools/transfer/write.go` `sendBulk` sends each `_version` as an external version, although internal versions start at 1 in every index.

**Control** (`--control`, exit status 0): the states have external versions.

**Open.** No fix has been tried yet. `tests/knownbugs/testdata/connectors/merged-daily-indices-lose-documents/repro.py` is expected to fail.
