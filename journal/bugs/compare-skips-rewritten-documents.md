# `compare` skipped documents that were rewritten while it ran

**Found by** a model-run test of the connectors. A writer updated 20 documents only in OpenSearch, and `compare` printed "0 differ".

**Cause.** It used the export's reader, which ends at each shard's highest `_seq_no` as of its start. A rewritten document moves beyond that, or to a slice that has already ended.

**Fix.** It reads a scroll, sliced by id, and requires as many hits as OpenSearch has counted. See [the design](../migration-coverage.md).

**Elsewhere.** A shrunk shard can hold one id under two routing values, of which `_mget` finds one. `compare` reported the other as `missing_in_opensearch`, whose remedy is to delete it. It now searches for such an id.
OpenSearch omits `_routing` from an `_mget` without `_source`, so `compare` had also taken every routed document for a suspect, and read it twice. It now asks for that field.

**Test.** `TestMigrationComparesRewrittenDocuments` fails without the fix. `TestMigrationComparesAfterALostScroll` covers the new retry, and the shrunk index of `TestMigrationCopiesEachKindOfIndex` has a repeated id.

**Cost.** A restart of OpenSearch makes the running slices of `compare` start again.
