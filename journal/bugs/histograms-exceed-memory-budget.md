# Date histograms exceeded the memory budget and their timeout

**Found by** a model-run test of the design's assumptions. 250 histograms of 63,000 empty buckets took a node with a budget of 256 MiB to 563 MiB, and half of them had no answer after 30 s.

**Cause.** The receiver reserved memory only after it had built and printed the buckets, and checked no deadline meanwhile.

**Fix.** `Merger` asks its `query.Budget` before each step, which also fails after the deadline. The number of empty buckets is computed from the bounds first. See [the design](../search-limits.md).

**Test.** `TestBucketsAreReservedBeforeTheyAreBuilt` in `internal/httpapi`.
