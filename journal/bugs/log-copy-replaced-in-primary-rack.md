# A failed log copy was replaced in the primary's rack

**Found by** a model-run test of the control plane. One rack was down, and a log copy had replaced a slow member in the second. When that log copy's node died, 38 to 76 writes were acknowledged in the primary's rack alone, although the slow node worked.

**Cause.** `PlanLogCopies` cannot use a node with a base copy, and took the best other node, whatever its rack.

**Fix.** It plans no log copy that would break [the rack invariant](../two-racks.md), so the slow copy is added back. From cluster version 6 on, the state machine would refuse the removal too.

**Test.** `TestFailedLogCopyIsReplacedByItsSlowMember`, at both versions.
