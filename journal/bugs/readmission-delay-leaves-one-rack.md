# A shard shrank to one rack while the leader held a working node down

**Found by** a model-run test of the rack invariant. After five pauses of one node, its rack's other node was killed. Writes were acknowledged in one rack for up to 10 s, and that rack's loss took a document from version 286 to 248

**Cause.** The readmission delay ended early only for `min_in_sync_copies`. The state machine and the simulator's check both saw the node as down

**Fix.** The delay also ends if all other usable nodes share one other rack. A second pass of the scan puts the readmission into the entry of the failure that needs it. The cost is that a flapping node stalls writes at each failure while it is its rack's only usable node. The delay still applies if another node of that rack is usable, but has a damaged copy of the shard

**Test.** `TestNodeInItsBackoffIsReadmittedForItsRack`, with two mutations
