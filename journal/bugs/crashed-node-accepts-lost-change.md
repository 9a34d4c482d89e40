# A node that crashed before saving a change accepted its loss

**Found by** a model-run test of what [an earlier fix](restarted-node-accepts-lost-changes.md) left open.
The retention was raised from 10 s to 90 days, 100 documents were written, and all processes crashed at once. The only controller returned with an old disk. Two of three nodes joined it, and all documents expired.

**Cause.** Only the node that relayed the request saved the change at once. The others saved it up to 1.5 s later, and a node can detect only the loss of a saved state.

**Fix.** Before it acknowledges a longer retention, the relaying process asks every live node to save the state, and waits for up to 1 s.

**Failed attempt.** At first each node saved a changed retention before it applied that state. A node whose save failed then exited, as `TestChangeIsAcknowledgedOnlyIfANodeHasSavedIt` showed.

**Elsewhere.** The check also covers removed members, whose states are still saved later: a hung disk causes removals, and would then block the node's states. With three copies and a minimum of two, any
two members that a promotion needs include one with every acknowledged write. With more, the removed members can form a history of their own, whatever the others have saved.

**Test.** `TestLongerRetentionIsAcknowledgedAfterEveryNodeHasSavedIt`, seen to fail without the fix.

**Cost and limits.** One fsync per node for each longer retention. Nodes that were down, cut off or unable to save during the change cannot tell the old disk from a run without that change, so the fault model still excludes an old disk of a single controller.
