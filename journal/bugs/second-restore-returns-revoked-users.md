# A second restore brought back revoked users

A model-run test of backups found it. It did so even with `include_users: false`.

**Cause.** Any other cluster with one user counted as new, and false was not distinguished from absent.

**Fix.** An explicit false restores no user. A restore of another cluster's users stores the hidden setting `syncset.internal.users_restored`, after
which the cluster is no longer new.

**Test.** `TestClusterIsNewOnlyUntilItsUsersAreRestored`. It failed on the commit before the fix. The explicit false was checked only with the
finder's script.

**Cost.** One cluster setting. A cluster whose users an earlier release restored lacks it.
