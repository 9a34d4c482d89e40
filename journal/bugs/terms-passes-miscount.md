# A `terms` aggregation counted an overwritten document twice or never

**Found by** a model-run test of searches. With 60,000 keywords of 200 bytes, 12 of 30 searches had buckets whose sum differed from the total.

**Cause.** Beyond 8 MiB or 262,140 distinct keys, a search counted one range of keys in each pass, and each pass read the shards at a later moment.

**Fix.** [Sorted runs](../large-documents-in-searches.md#counting-in-one-pass) let one pass count 32 MiB of keys, which covers the largest document. Beyond that, each pass has a checksum of its matches, and the search gets a 503 unless all are equal.
A node of release 0.5.0 sends no checksum, so its passes stay unchecked until it is upgraded.

**Test.** `TestTermsOfLongKeywordsTakeOnePass`, `TestTermsOfLargeArraysAreExact` and `TestTermsOfSeveralPassesAreExactOrFail` fail without the fix.

**Cost.** A hash for each match of a search with aggregations. For the largest document, the node needs about 20 MiB more, and a third of the time.
