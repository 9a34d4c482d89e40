# A long URL got 431 while other requests held the budget

**Found by** a model-run test of the fixes. With 256 MiB, four concurrent scroll ids of 4 MB in the URL mostly got 431, which clients do not retry.

**Cause.** The reader of long targets treated a taken budget like an exceeded limit, and left both to the HTTP library.

**Fix.** The answer is 429 with `Retry-After` if other requests hold the budget. A target that exceeds the limit, or the whole budget, still gets 431. It can get 429 first, because its size is unknown until it has been read.

**Elsewhere.** Bodies and responses already got 429.

**Test.** `TestLongTargetGets429WhileOthersHoldTheBudget` gets 431 without the fix.

**Cost.** None.
