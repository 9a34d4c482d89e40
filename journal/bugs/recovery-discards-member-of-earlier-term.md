# recover-cluster replaced an intact member by an empty one

**Found by** a model-run test of the fixes of node identity. In a random sequence of faults, a primary restarted after a plain `recover-cluster`.
Its shard stayed red, with both copies intact.

**Cause.** The recovery listed only copies that end in the highest term. A member that had missed a failover was replaced by an empty one, which is no witness in a
promotion until it is rebuilt.

**Fix.** If every copy has reported and the saved state knows the highest term, its members stay listed. `accept-data-loss` replaces all members but one, so they
share one history.

**Tests.** `TestRecoveryKeepsAMemberThatLacksTheLastTerm`, seen to fail without the fix.

**Cost and limits.** If all nodes crash before one has saved the failover, the member is still rebuilt, and a restart of the primary during that needs `accept-data-loss`.
