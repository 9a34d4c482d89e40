# A snapshot fails after 6 minutes without progress, instead of 30

**Found by** a model-run test of the operator's tools, on `99148f8`.

**Trigger:** S3 answers 503 for 15 s as a long snapshot starts, and again from minute 25 for 7.5 minutes. The node has more primaries than upload slots.

**Effect:** The snapshot fails with 392 of 424 shards uploaded, 6 minutes after the last.

**Cause:** `retryWithRepository` (`internal/backup/transfer.go`) starts a shard's `outageStart` at its first failure. The shard then waits for a slot behind healthy uploads, and that wait counts as part of the outage.

**Repeated:** 2 of 2. The control, with only the second outage, resumes its uploads and exits 0.

**Fix.** If another transfer of the location has progressed while a shard waited for its slot, the shard's outage starts anew. Restores use the same code.

**Rejected.** Not counting any wait for a slot would multiply the 30 minutes of a real outage by the length of the queue.

**Test.** `TestOnlyTimeWithoutProgressCountsAsOutage`, which also checks that a long outage still fails.

**Cost.** None.
