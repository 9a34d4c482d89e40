# One search of under 1 MiB crashed every process that planned it

**Found by** a model-run test of searches. A `term` of 900 KB and 9,999 `terms` on the next field of a secondary index needed 9 GB, on the receiver and then on each node.

**Cause.** `planIndexScan` built a key prefix for every combination of values, and bounded their number but not their size.

**Fix.** A scan keeps only the lists of values, and `IndexCollector` builds one prefix at a time in one buffer. A value above `postings.MaxValueSize` gets none, because its documents have only overflow postings. See [the design](../search-limits.md).

**Test.** `TestLongValueIsNotCopiedForEachTerm` in `internal/query`, and `tests/searchfuzz`.
