# recover-cluster did not detect a fork that had overtaken the original

**Found by** a model-run test of what [an earlier fix](recovery-prefers-forked-history.md) left open.
Two of four copies acknowledged 100 writes. The only controller returned with an old disk, and the other two nodes accepted 200 writes and restarted. `recover-cluster` then exited 0 without `--accept-data-loss`, and the 100 documents were missing.

**Cause.** States did not record their ancestors. `mayDescendFrom` compared counters and configurations, and this fork was ahead in all of them.

**Fix.** A fork needs a controller that restarts and leads. Each command carries a random id of its leader's term, and the state keeps the first version of each id.
`State.LacksAncestor` compares the ids at the older state's version. A hash chain was not built, because checking one needs every state in between.

**Elsewhere.** A starting node learned of a fork only while the leader retained the deltas since its saved state. It now makes the same comparison itself.

**Tests.** `TestRecoveryReportsAForkThatHasOvertakenTheOriginal`, seen to fail without the comparison, and `TestStateOfADiscardedLeadershipCountsAsAnAncestor`.

**Cost and limits.** 9 bytes per Raft entry and about 14 per election in the state, from cluster version 4 on. A state that is older than 1,024 elections or than
`finalize-upgrade` gets only the earlier checks.
