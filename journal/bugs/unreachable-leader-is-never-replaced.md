# A leader that the nodes could not reach stayed the leader

A model-run test of the protocol dropped the packets between the leader and the nodes, as a wrong firewall rule does, and killed a node. Nothing failed over,
although the nodes reached two of three controllers.

**Cause.** Raft and the early elections replace only a leader that the other controllers do not hear. This one declared every node down, and stayed.

**Fix.** Each controller's status now counts the nodes that have asked it for a leader in the last second, and the leader already polls those statuses. If a
healthy voter has had more such nodes than the leader has sessions for 3 s, in which the leader gained no session, the leader transfers the leadership to it and
logs why. Stepping down whenever most nodes are silent would be simpler, but would hold elections for as long as most nodes are really down.

**Test.** `TestLeaderThatNoNodeReachesIsReplaced` failed without the fix.

**Cost and limits.** The transfer takes about 4 s, and the old leader declares the nodes down before it. A leader that half of the nodes reach stays. The count
is an optional field, so a controller of an earlier release is never chosen.
