# A snapshot fails after 6 minutes without progress, instead of 30

**Found by** a model-run test of the operator's tools, on `99148f8`.

**Trigger:** S3 answers 503 for 15 s as a long snapshot starts, and again from minute 25 for 7.5 minutes. The node has more primaries than upload slots.

**Effect:** The snapshot fails with 392 of 424 shards uploaded, 6 minutes after the last.

**Cause (from reading the code):** `retryWithRepository` (`internal/backup/transfer.go`) starts a shard's `outageStart` at its first failure. The shard then waits for a slot behind healthy uploads, and that wait counts as part of the outage.

**Repeated:** 2 of 2. The control, with only the second outage, resumes its uploads and exits 0.

**Open.** No fix has been tried yet. `tests/knownbugs/testdata/operations/short-outages-fail-snapshot/repro.py` is expected to fail.
