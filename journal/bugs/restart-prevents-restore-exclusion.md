# After a restart, a restore waited without end for a node without the repository

**Found by** a model-run test of the fixes, in two of two runs with random faults. A gap of [restore-waits-for-one-node](restore-waits-for-one-node.md).

**Trigger.** One node cannot read the repository, and another restarts before the first has been excluded. Two of six shards stayed red, although two nodes of each could read it.

**Cause.** A promotion prefers the member that has not restarted. That primary never loads its data, so it never verifies or adds the restarted copy, and an exclusion needs `min_in_sync_copies` started members.

**Fix.** If that many other copies can read the manifest, the primary passes its role to a started one, and stays a member. The new primary adds the others, and the usual exclusion follows.
If all others have restarted, the shard's restore starts again with new copies.

**Rejected.** Promoting an unverified member without a seal: it may lack a committed no-op.

**Tests.** `TestPrimaryWithoutAccessPassesOnItsRole` fails without the fix. `TestRestoreFailuresAndExclusions` has two more steps.

**Cost.** In the last case, that shard's downloads are repeated.
