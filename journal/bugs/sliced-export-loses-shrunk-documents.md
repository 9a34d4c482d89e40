# A sliced export omitted documents of a shrunk index

**Found by** a model-run test of the connectors. Of 30,000 documents, 29,948 arrived, and every command succeeded.

**Cause.** After a full page, the reader continued at the last hit's `_seq_no` plus 1. `_shrink` joins the segments of several shards and keeps their values, so a page could end between two documents with one value.

**Fix.** A full page gives up the hits with its last `_seq_no`, and the next one starts at that value. A page with only one value is requested again at twice the size.

**Elsewhere.** A negative `_seq_no` was skipped, and now fails the export. A restore in place keeps the index's uuid but not its positions, so the cursor also holds `index.history.uuid`. `TestMigrationRefusesAnIndexThatIsRestoredMeanwhile` covers the latter.
`compare` [no longer uses this reader](../migration-coverage.md).

**Test.** `TestExportKeepsDocumentsThatShareASeqNo`, and `TestMigrationCopiesEachKindOfIndex` against OpenSearch. Both fail without the fix.

**Cost.** One hit of each page is fetched twice.
