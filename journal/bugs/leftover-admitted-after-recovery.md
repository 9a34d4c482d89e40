# After recover-cluster, a leftover directory displaces the current one

**Found by** a model-run test of the fixes.

**Severity.** Loses acknowledged writes of indices without replicas, with green health. It needs a recovery, two node failures and a leftover directory.

**Trigger.** A node's only replica peer stops responding after its report to `recover-cluster`. The node acknowledges writes to an index without replicas, and is killed.
An earlier copy of its directory starts at another address.

**Effect.** The leftover is admitted, and 14 of 14 writes are not found. The current directory is then refused as a copy, with the advice to use an empty one.

**Cause.** `isIdleSinceRecovery` (`907b530`, internal/core/cluster/directory.go) skips shards with one member, although the node serves them without verifying anyone.
It should return false if the node is the verified sole member of a shard.

**Releases.** The parent of `907b530` passes, so that commit caused it. `99148f8` has no such check, and loses the same writes.

**Fix.** It does so now, and the script passes.

**Test.** `TestLeftoverOfASoleMemberIsRefusedAfterARecovery` fails without the fix. `TestMovedNodeIsAdmittedIfItHasNotServedSinceARecovery` had required the admission in exactly this state, and no longer has
an index without replicas. That change has had no second reader.

**Cost.** [The needless refusal of a moved node](moved-unreplicated-node-refused.md) now applies if it holds any shard without replicas.
