# `recover-cluster` took a restore's flushed no-op for a write

**Found by** a model-run test of the fixes, in `2a9ff87`. It was an unreleased regression, and lost nothing.

A restore started again on other nodes after its first copies had committed their no-op. One of those returned while the shard lacked a replica, and restarted. A recovery then named it as diverged.

**Cause.** A copy forgot its term starts after a flush and a restart, so the check could not tell that its last entry was a no-op.

**Fix.** `42af266`, written independently, reports the term starts from the manifest. The run on real processes passes with it. [A case with retention](recovery-names-restored-partition.md) needed another fix.

**Test.** `TestRecoveryReportHasTheTermStartsOfTheCurrentLog`.

**Cost.** That of [the term starts](recovery-misses-short-divergence.md). The request path is unchanged.
