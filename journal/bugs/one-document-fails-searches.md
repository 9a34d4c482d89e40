# One document fails every search that reads it (open)

**Found by** [a model-run test](../tests/secondary-indexes.md). Those searches get a 400, and none returns a wrong result.

**Trigger.** A queried field has about 16,000 dates in an unknown time zone, or megabytes inside almost 100 nested arrays. Or the field of a `terms` aggregation has over 65,535 distinct values in one document.

**Cause.** Writes are not validated against the mappings, and the limits on work and buckets belong to the whole search. Each unknown zone is charged as 32 KiB of JSON, and each level of nesting scans its content again.

**No fix was attempted.** A work limit per field could make the first two malformed, as over 100,000 values already are. Postings and queries would have to agree on it. The third is the documented bucket limit, which also counts terms beyond `size`.

**Test.** `tests/knownbugs/testdata/gaps/one-document-fails-searches/repro.py` is expected to fail. It got a 400 in all three cases, with 20,000 dates, 8 MB in 98 arrays, and 70,000 values. With `--control`, a hundredth of each, it got none.
