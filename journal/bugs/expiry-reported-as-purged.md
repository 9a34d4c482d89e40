# An expiry was reported as `purged`

**Found by** a model-run test of the clients. After a restart of the primary, an index without any deletion answered `purged`. The documented repair
cut an invoice from 100 scans to 0.

**Cause.** Each term began by assuming a tombstone at its last entry, and so logged a purge. Applying it raised `PurgeHorizon` although it removed
nothing, and the feed tells the two causes apart by that horizon.

**Fix.** The primary takes the last tombstone from its summary. Applying a purge never moves the horizon beyond the last tombstone, which also covers
entries of an older primary. A horizon that `99148f8` has already stored stays, so a cursor that is still behind it gets `purged`.

The audit accepted `purged` before the finalization of any upgrade. It now does so only at cluster version 2. There, a new primary could name the
cause, but the cursor can only start again, which ignores purges, so `expired` would be wrong.

**Test.** `TestExpiryAfterAChangeOfPrimaryIsNotReportedAsAPurge` and `TestPurgeHorizonEndsAtTheLastTombstone`, which I saw fail without the fix.

**Cost.** None. Copies of two releases can have different horizons, with no tombstone between them.
