# A node that crashed before saving a change accepted its loss

**Found by** a model-run test of what [an earlier fix](bug-restarted-node-accepts-lost-changes.md) left open.
The retention was raised from 10 s to 90 days, 100 documents were written, and all processes crashed at once. The only controller returned with an old disk. Two of three nodes joined it, and all documents expired.

**Cause.** Only the node that relayed the request saved the change at once. The others saved it up to 1.5 s later, and a node can detect only the loss of a saved state.

**Fix.** A node with a copy of the index saves a changed retention before it applies that state. The request for a longer retention waits until the live nodes have applied it, for up to 1 s.

**Elsewhere.** The check also covers removed members, whose states are still saved later: a hung disk causes removals, and would then block the node's states. With three copies and a minimum of two, any
two members that a promotion needs include one with every acknowledged write. With more, the removed members can form a history of their own, whatever the others have saved.

**Tests.** `TestNodeWithACopySavesAChangedRetentionAtOnce` and `TestLongerRetentionIsAcknowledgedAfterTheNodesHaveAppliedIt`, both seen to fail without the fix.

**Cost and limits.** One fsync per node and change of a retention. Nodes that were down or cut off during the change cannot tell the old disk from a run without that change, so the fault model still excludes an old disk of a single controller.
