# recover-cluster lost a raised min_in_sync_copies

**Found by** [a restored check](../restored-simulator-checks.md) of the simulator. A model-run test of the operator's tools then showed it on real processes of `83201bd`: a write got 201 on two copies, although a minimum of 3 had been acknowledged. With the fix it gets 503.

**How it showed.** An index went from no replica to one, and its minimum of 2 held. Within a second the controllers were lost and the nodes lost power. `recover-cluster` named no risk, and gave the shard a minimum of 1.

**Cause.** A node saved the changed setting before it answered. But a shard's minimum rises only with the addition of a copy, in a later entry, which was saved up to 1.5 s later.

**Fix.** A node with a copy of the index saves a state that changes its effective minimum before it applies it. `PUT _settings` acknowledges only after a node has saved the state in which the minimum holds, which covers gateways.

**Not chosen.** Recovering with the index's setting would enforce a raise that was still pending, and refuse writes.

**Tests.** `recovery_keeps_raised_minimum.txt` and `TestRaisedMinimumIsAcknowledgedOnlyOnceItIsSaved`.

**Cost and limits.** One more fsync per change on those nodes. A gateway, or a node without a copy, can show the minimum while the others are still saving it.
