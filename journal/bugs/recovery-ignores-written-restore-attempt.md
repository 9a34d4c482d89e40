# `recover-cluster` missed writes to a restore that an old controller disk started again

**Found by** a model-run test of the fixes. It needs a cluster before `finalize-upgrade` and an old disk of its only controller, which is outside the fault model. `99148f8` has it too.

A restore completed and acknowledged 10 writes. The controller returned with a disk from during the restore, which started again on other nodes and took 30 writes.
`recover-cluster` exited with 0, named no kept copy, and the 10 documents were missing. After `finalize-upgrade` it refuses.

**Cause.** Before cluster version 4, saved states do not prove their ancestry. The logs' check [exempts a copy of an earlier attempt](recovery-names-restored-partition.md), and this log was also the shorter one.

**Reverted.** [Another fix](recovery-names-idle-restored-copy.md) had extended the loss to a second attempt without writes.

**No fix was tried** for the rest, for lack of time to test one. A copy could be exempt only while its node's saved state still lists the shard as restoring.

**Outcome.** It needed a cluster below version 4, and [none runs any more](../two-cluster-versions.md). The script showed no loss at version 4, and is deleted.

The [term lineage](../term-lineage.md) has also removed the exemption, so the logs alone now show these writes.
