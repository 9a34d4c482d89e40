# A restart during rebalancing put two copies in one rack

A model-run test of the operator's procedures restarted a rack while copies moved to a new node. Five of twelve shards ended with two copies in one rack,
`status` showed no problem, and the next rack's restart made the cluster red.

**Cause.** When another member failed, the planner forgot which copy the move replaces. It counted the move's source and target, which share a rack, as two of
the three copies, and dropped the restarting node's copy. A drain during a move had the same result, since the move's target replaced the draining copy in
whatever rack.

**Fix.** The planner counts racks as well as copies. While a shard's members are in too few racks, it keeps a copy that adds a rack, starts one if a node can
take it, and drops no surplus member until that copy has caught up. This needs no memory of the move, so it also holds after a leader change. `status` reports
shards whose members share a rack needlessly.

**Test.** `TestRackRestartDuringMovesKeepsItsCopies` and `TestDrainDuringMovesKeepsThreeRacks` failed without the fix. The simulator now checks that no
placement drops a needed rack, and that a converged shard uses as many racks as it can.
`TestStatusReportsASharedRackOnlyIfAnotherRackExists` failed without the report.
The first fix exempted a move's source. It passed 6,000 seeds, but three of 20,000 then dropped a source that was alone in its rack while two other members shared one.
Such a move now replaces one of those two; `TestMoveToAnotherRackReplacesACopyThatSharesARack` failed before that.
The new check then failed seed 23112, in which a fourth copy left the only node of its rack because that disk stayed full. That move is intended, so the check now exempts full disks.

**Cost and limits.** A shard can have four copies for longer. While a rack is down, a shard whose move has ended is green with three members in two racks, which
`status` reports. No format or protocol changes.
