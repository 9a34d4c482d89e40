# A leader that was being cut off evicted a healthy rack

**Found by** [unreleased work](../fixes-from-unreleased-work.md), and reproduced on real processes by a model-run test. The leader, one of three racks and a gateway lost a second rack, and 300 ms later everything else.
The leader declared the second rack down in 3 of 3 partitions, so two racks failed over. With the gateway on the other side it never did. No write was at risk.

**Cause.** An early verdict needs observers in two racks, and each gateway counted as a rack of its own. So a gateway in the cut-off rack supplied the second, and two gateways were enough by themselves.

**Fix.** A gateway's suspicion makes the leader ask nodes for their opinions, as before. If it can ask nodes in two racks, only nodes count. Otherwise, as with two racks, gateways still do. Then none of 6 partitions evicted the rack.

**Wrong guess:** that all gateways were one location. The first attempt ignored that location, and changed nothing.

**Test.** `TestGatewaysCountAsLocationsOnlyIfTwoRacksCannotBeAsked` fails without the fix.

**Cost and limits.** If only gateways wait for a failed node, the verdict needs two opinions instead of at most one. They are requested together. If one of those nodes has failed too, it can take `--failure-timeout`.
A leader that keeps its majority, and does not hear a rack for that timeout, still declares it down, as documented.
