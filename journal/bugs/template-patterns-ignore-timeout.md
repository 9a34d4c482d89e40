# The comparison of two templates ignored its timeout

**Found by** a [model-run test of the request fixes](../tests/request-fixes.md). With 20,000 patterns each and `timeout=1s`, no response came in 20 s, and the node's next template change got 503.

**Cause.** Each pair of patterns is compared, while the request holds the permit for conditional changes.

**Fix.** The comparison ends with 503 at the deadline, also in a restore.

**Test.** `TestComparisonOfTemplatesEndsAtItsTimeout` failed without the fix.

**Cost and remaining work.** The comparison still takes quadratic time.
