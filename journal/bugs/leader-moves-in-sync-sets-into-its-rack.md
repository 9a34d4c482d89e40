# A leader that was cut off with one rack moved the in-sync sets into it

**Found by** a model-run test of the core. The leader and one rack lost the other racks' nodes, while the controllers still reached each other. None of 1,200 documents was readable, also after the rack's loss.

**Cause.** The leader's wait for a silent majority ended after 2.4 s, but it hands over only after about 4 s. In between it declared the healthy nodes down, and urgent replacements in its rack removed both of their members.

**Fix.** While another voter hears more nodes than the leader does, the wait continues, for at most 15 s more. The successor then fails over the one rack.

**Rejected.** Delaying copies in a shared rack would also delay writes after a real loss of two racks, and would leave the needless promotions.

**Test.** `TestLeaderDeclaresNoMajorityDownWhileATransferIsPending`.

**Cost and limits.** If a transfer keeps failing, the failover of a silent majority is 15 s later. The leader learns of the other voter about 1 s after the partition, so a `--failure-timeout` far below the default can still end the wait first.
Nodes that reach no controller at all look like failed ones.
