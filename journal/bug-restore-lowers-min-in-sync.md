# A restore without replicas lowered the minimum of copies

A model-run test of backups found it. After the advised restore with 0 replicas and a raise to 2, `min_in_sync_copies` was 2 instead of 3.

**Cause.** The stored minimum is invalid for one copy, so the restore dropped it, and the raise applied the default.

**Fix.** The restore keeps it as `index.deferred_min_in_sync_copies`. Each change of the settings raises the minimum toward it. An explicit minimum
removes it.

**Test.** `TestRestoredMinimumReturnsWithReplicas`. It failed on the commit before the fix.

**Cost.** One more stored setting. A node of an earlier release keeps it, but does not apply it.
