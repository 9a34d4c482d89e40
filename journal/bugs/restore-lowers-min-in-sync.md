# A restore without replicas lowered the minimum of copies

A model-run test of backups found it. After the advised restore with 0 replicas and a raise to 2, `min_in_sync_copies` was 2 instead of 3.

**Cause.** The stored minimum is invalid for one copy, so the restore dropped it, and the raise applied the default.

**Fix.** The restore keeps it as `index.deferred_min_in_sync_copies`. Each change of the settings raises the minimum toward it. An explicit minimum
removes it.

**Test.** `TestRestoredMinimumReturnsWithReplicas`. It failed on the commit before the fix.

**Mixed clusters.** A node of `99148f8` keeps that setting, but does not apply it. The leader therefore applies it to each request that raises the replicas. It does so before the
proposal, so controllers of both releases apply the same entry. `TestRestoredMinimumReturnsThroughANodeOfThePreviousRelease` failed without that.
If the leader is of `99148f8` too, no upgraded process sees the request. So each new leader raises a default minimum that lags its deferred one. `TestRestoredMinimumReturnsAfterALeaderOfThePreviousRelease` failed without that.

**Cost and limits.** One more stored setting. A new leader reads each index's settings once. Until an upgraded controller leads, the minimum is 2, as on `99148f8`, and the settings show it.
The leader cannot see whether an old node's request named a minimum: one that raises the replicas and names a lower minimum gets the snapshot's, and must be repeated.
