# With a small budget, the largest update starved

**Found by** a [model-run test of the request fixes](../tests/request-fixes.md). With 256 MiB and steady updates of 200 KB documents, 10 of 13 updates of 15.9 MiB got 429. At `99148f8` none did.

**Cause.** The [limit on merges](large-updates-exceed-budget.md) counted half of the new merge. That alone exceeded the limit, so any uncommitted merge refused it.

**Fix.** A new merge counts for at most half of the limit. All 26 such updates then succeeded, with a peak of 218 MiB.

**Test.** `TestSmallMergeDoesNotBlockAnUpdateThatExceedsTheBudget` failed without the fix.

**Cost and remaining work.** Such an update is still refused while other merges take over half of the limit.
