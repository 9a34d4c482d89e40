# A histogram with a long interval blocked large searches for two minutes

**Found by** a model-run test of searches. `fixed_interval: 36500d` in `Europe/Oslo` took 80 µs for each value, and the read outlasted its request.

**Cause.** `roundInstant` stepped through every transition of the zone since the start of the bucket, and nothing ended the read.

**Fix.** It skips the transitions that are over a day away from both ends of the bucket, which cannot affect the key. Reads end at [their deadline](../search-limits.md).

**Test.** `TestRoundingTimeDoesNotGrowWithTheInterval` and `TestLongIntervalSkipsOnlyIrrelevantTransitions` in `internal/query/dates`.
