# A leader kept a healthy zone down

**Found by** a model-run test of the core. The link between the leader's zone and one other was cut, and both reached the third. The leader declared the other zone's nodes down for as long as the cut lasted.

**Cause.** It compared its four sessions with the two nodes that asked a controller of the third zone for a leader. A node with a session asks nobody, so it was never counted for that controller.

**Fix.** If some nodes ask a controller and not the leader, all nodes that are connected to that controller count for it. Nodes that also ask the leader are subtracted, since they may be refused ones. Two equally connected controllers therefore do not pass the leadership back and forth.

**Test.** `TestLeaderYieldsToAVoterThatItsOwnNodesReachToo`.
