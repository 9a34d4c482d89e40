# recover-cluster silently continues from disks that are 25 s behind (open)

**Found by** a model-run test. `tests/knownbugs/testdata/procedures/recovery-misses-old-disks/repro.py` is expected to fail. No fix has been tried yet.

**Cause:** the nodes' disk stamps (`State.stamps`) are "in no delta", so no node saves them, and they are lost with the controllers' disks. `describeOldDiskRisks` (`internal/core/cluster/old_disks.go`) sees only marks from before the loss.
An image from the node's current incarnation therefore passes as current, although another node that has reported was running 25 s later, and even holds later entries from the same nodes for another index.

**Steps**

1. Create `scans` with one replica, on two of three nodes, and `depots` on all three. Copy the two nodes' directories while they are idle.
2. Write to both indices for 25 s, and crash all processes.
3. Start the two nodes on their images, the third on its current directory, and the controllers with empty directories.
4. Run `syncset recover-cluster` without `--accept-data-loss`.

**Expected:** the command names the two copies of `scans`, and refuses.

**Got:** it exits with 0. `scans` serves 1 of about 118 acknowledged documents, and `status` says green and "No problems." The operator never learns that the current volumes are needed.

**Repeated:** 3 of 3 runs.

**Control:** the controllers keep their disks. `scans` then serves nothing, and `status` names both old disks.

**Suggested fix:** send the stamps to the nodes every few seconds, save them with the state, and compare each report's stamp with the highest saved one. Without a new format, a report whose saved state or
whose other copies are far behind those of another reporting node, although the newest state lists it as alive and in sync, proves an old disk too.
