# `recover-cluster` silently omitted every index if a node with an early state reported first

**Found by** a model-run test of the fixes' neighbours. One node returned on an image from before the others had joined, and they started 4 s later. The recovery had no index, the late nodes joined it and replaced their saved states, and `status` said "No problems".

**Cause.** A node took any recovery after its saved state for an accepted loss, also one that had never heard of it.

**Fix.** The recovery records the nodes that reported, or whose absence the operator accepted. Any other node exits, with its directory unchanged, if its state has an index or a copy that the recovery lacks. A second recovery treats it as a diverged history, and follows the one with more writes. `status` also names copies whose index is lost. Waiting longer for nodes was not chosen, since no time suffices.

**Test.** `TestNodeThatARecoveryDidNotKnowKeepsItsIndex`.
