# A moved node without replicated shards is refused after recover-cluster

**Found by** a model-run test of what [an earlier fix](bug-moved-node-refused-after-recovery.md) left open.
A node failed after its report to `recover-cluster`, and its only directory started at a new address. It was refused as outdated, and 2 of 6 shards without replicas stayed unavailable. At its former address it was admitted.

**Cause.** A recovery verifies each primary under an incarnation that its node has not saved yet. `isIdleSinceRecovery` infers from a shard's other members that the node has not served since, and a shard without replicas has none.

**Test.** `tests/knownbugs/testdata/operator/moved-unreplicated-node-refused/repro.py`, which is expected to fail.
