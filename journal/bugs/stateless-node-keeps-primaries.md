# A node without a cluster state kept its primaries

A model-run test of the core dropped packets above 1,400 bytes from the controllers to one node, and restarted it. The node got primaries of a new index, whose
writes failed for the whole test, while `status` showed every node as up.

**Cause.** The node's registration and heartbeats arrived, but its first state did not. The leader ignored the state version in the heartbeats, and a node
without a state does not know that it leads anything, so it made no request that would have revealed the fault.

**Fix.** A node whose heartbeats have had no state for eight failure timeouts is treated like one with a stalled disk: it loses its roles until it has a state.
`status` names the cause, and points to the MTU and the firewall.

**Test.** `TestNodeWithoutAStateLosesItsRoles` failed with the verdict disabled.

**Cost and limits.** Such shards wait about 5 s. Only a missing first state is detected, not a state that has stopped advancing. No format or message changes.
