# One search blocked all large indexed searches for minutes

**Found by** a model-run test of searches. After a search with a long `term` and 9,999 ids had timed out, each node's only worker for large reads stayed busy for 150 s.

**Cause.** Each probe of a prefix was charged a constant although it read 900 KB, and no node knew the request's deadline. A long bound of a `range` or of `search_after` had the same cost in each seek.

**Fix.** Long values get no prefix, long bounds are cut to 1,025 bytes, and a probe is charged its size. Each attempt carries its remaining timeout, at which the engine abandons it. See [the design](../search-limits.md).

**Test.** `TestLongValueIsNotCopiedForEachTerm` in `internal/query`, `TestQueryEndsAtItsDeadline` in `internal/engine`, and `TestEachAttemptOfAQueryHasTheRemainingTimeout` in `internal/core/forwarding`.
