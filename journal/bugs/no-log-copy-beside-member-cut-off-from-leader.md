# A shard gets no log copy if one replica is dead and the other is cut off only from the leader (open)

**Found by** a model-run test. `tests/knownbugs/testdata/control/no-log-copy-beside-member-cut-off-from-leader/repro.py` is expected to fail. No fix has been tried yet.

**Cause:** the primary and the leader count the working members differently. The leader marks both replicas as failed, and `removeFailedMembers`
(`internal/core/cluster/membership.go`) removes "together or not at all", so the dead one stays in `in_sync`, and every write waits for it.
`primary.hasEnoughHealthyMembers` (`internal/core/replication/membership.go`) counts the other replica, because it still answers. So `planLogStart` (`log_copy.go`) never asks for a log copy.
Nor can that replica be verified again, because `addMember` refuses a node that is not alive.

**Steps**

1. Start six nodes and three controllers with `--recovery-rate 200KiB`, and store 8 MB in one shard.
2. Drop the packets between one replica's node and the two followers. The cluster still reports no problem.
3. Kill the leader and the other replica's node, as in the loss of their rack.
4. Write from 2 s later on.

Both replicas must be marked as failed before either is removed. That also happened under continuous writes without an election, when a primary was paused while a replica lost its controllers (16 s without writes).

**Expected:** a log copy on one of the three spare nodes, or the removal of only the dead member, releases the writes within 2 s.

**Got:** every write gets 500 (unknown outcome) for 40 s, until the complete rebuild ends. The outage grows with the shard's size.

**Repeated:** 3 of 3 runs.

**Control:** `--control` kills the cut-off node too, which is the worse fault. The first write succeeds.

**Suggested fix:** in `planLogStart`, do not count a member that the state lists as failed on a node that is not alive, if another member has failed too.
