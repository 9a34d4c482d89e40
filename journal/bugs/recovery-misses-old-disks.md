# `recover-cluster` silently continued from disks that were 25 s behind

**Found by** a model-run test of the operator's tools, after a lead. Both copies of a shard returned on images, and the controllers lost their disks. The command exited with 0, the shard served 1 of about 120 documents, and `status` said "No problems".

**Cause.** Only the controllers stored the nodes' disk stamps, so they were lost together with those.

**Fix.** Every 4 s in which a stamp has risen, the leader gives each node the stamps of the next 32 nodes by id. The node saves them in `peer-stamps`, and reports them to a recovery, which then marks old disks by the usual rule. That costs a node one small sync every 4 s, off the request path. Putting the stamps into the cluster state was not chosen, since every node would save the whole state every 2 s. The message and the file are ignored by 0.5.0, so the fix needs no finalization. If a node and its 32 predecessors all have old disks, no disk shows it.

**Test.** The scenario `recovery_finds_old_disks_by_peer_stamps`, with its mutation. The random seeds also check that no current disk is marked.
