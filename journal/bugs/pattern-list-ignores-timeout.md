# A long pattern list ignored the timeout

**Found by** a model-run test of the limits. A count with `timeout=1s` ran for 36 s.

**Cause.** `ExpandIndices` scanned and sorted all indices for each term, without a deadline.

**Fix.** It checks the deadline before each term after the first million comparisons, and returns 503.

**Test.** `TestLongPatternListEndsAtItsTimeout` failed without the fix.

**Cost and remaining work.** None for short expressions.
