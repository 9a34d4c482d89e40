# A node's only directory was refused after recover-cluster

**Found by** a model-run test of the fixes of node identity. A host failed after its report to `recover-cluster`, and its disk started at a new address.
The node was refused as outdated, and 2 of 6 shards stayed red. The fix for leftover directories had introduced the refusal.

**Cause.** A recovery verifies each primary under an incarnation that its node has not saved yet. `CheckDirectory` took that for proof that the node had served.

**Fix.** A down node is admitted if it has verified no member of the shards that the recovery assigned to it. Those shards need two members for a promotion.

**Tests.** `TestMovedNodeIsAdmittedIfItHasNotServedSinceARecovery`, seen to fail without the fix.

**Cost and limits.** A node that leads a shard without replicas is still refused in this case, and must start at its former address.
