# A repeated `_forcemerge` failed for space that only the flush reserve held

**Found by** a model-run test of the fixes, at `7d87361`. This is the rest of [an earlier fix](flush-reserve-fails-force-merge.md). It lost no data.

**Symptom.** `_forcemerge` failed with 130 MiB free. After 20 MiB of writes, and with enough space freed, it failed again in 4 of 5 attempts.

**Cause.** A forced merge reports a lack of space only once that has lasted for `RetryInterval`, but `run.lackOfSpaceTime` was never reset. So a later request reported its first measurement, which still included `flush-reserve`.
An ordinary merge that had waited for space had the same effect.

**Fix.** The time starts again with each new `ForceMergeSeqNo`. The run's other record of a failure, `retryTime`, expires by itself.

**Test.** `TestRepeatedForceMergeWaitsForItsOwnRetry` fails without the fix.

**Cost.** Each request reports a real lack of space after 1 s, and logs one warning.
