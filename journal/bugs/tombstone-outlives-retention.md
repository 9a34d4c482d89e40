# A deleted id stayed for up to twice `--tombstone-retention`

**Found by** a model-run test of the core; `99148f8` has it too. With a retention of 24 s, an id that was deleted 3 s after another was still in the feed 38 s later.

**Cause.** A primary kept one mark, so a tombstone just after it waited for that mark's period and then its own.

**Fix.** Each of the 24 scans per period adds a mark if there are new tombstones. A tombstone is purged at most about a twelfth of the period late.

**Test.** `TestEachTombstoneIsPurgedSoonAfterItsRetention`, seen to fail without the fix.

**Cost.** Up to 24 purge entries per shard and period instead of one. A feed consumer that lags by more than the retention gets `purged` sooner than it did on average.

**Second fix.** Those marks were in the primary's memory, so each new term started the period again, and a shard whose primary changed daily purged nothing.
From cluster version 5 on, [time marks](../time-marks.md) give each tombstone a durable age. The script, with seven terms in 36 s, passes, and the scenario `tombstone_purged_across_primaries` replaces it.
