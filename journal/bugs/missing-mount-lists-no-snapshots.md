# A missing mount listed no snapshots

A model-run test of backups found it. Under a missing mount, `_all` got an empty 200, and an existing snapshot got 404.

**Cause.** Only starts and the coordinator's listing called `checkLocation`. A missing directory failed a client's listing, but `_verify` creates it, and a
mount point exists anyway.

**Fix.** A client's listing without a result calls `checkLocation`, and gets 500. Restores and deletions use that listing too. `_verify` still succeeds,
because it only checks access. `status` shows the problem after the next snapshot or the hourly listing, as before.

**Test.** `TestSnapshotUnderAMissingMountFails`. Its new assertions failed without the fix.

**Cost.** Up to two more list requests for an empty result.
