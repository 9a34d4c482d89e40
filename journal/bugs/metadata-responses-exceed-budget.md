# Slow readers of metadata stopped all writes

**Found by** a model-run test of the limits. 200 readers of `_mapping` took 2.4 GiB, and every write got 429.

**Cause.** The handlers reserved nothing, and a response could overdraw the budget.

**Fix.** Index descriptions reserve an estimate before they are encoded. Any other GET of metadata gets 429 if over 1 MiB of its response is unreserved and the budget lacks space.

**Test.** `TestSlowMetadataReadersDoNotBlockWrites` failed without the fix.

**Cost and remaining work.** Reads of metadata can get 429. `/metrics` writes its own response, and is not covered.
