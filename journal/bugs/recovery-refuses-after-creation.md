# `recover-cluster` refuses after a power cut during the creation of an index

**Found by** [a model-run record with power cuts](../tests/disk-fixes-fifth-test.md). With all nodes running, the command refused eight times: "day-2/0: the in-sync copy on node n2 is missing". The refusal is right, and the code is unchanged.

**Wrong guess.** The index had been deleted 3 s earlier, so the node was thought to have dropped copies that the saved states still listed. But that deletion had returned 200, which follows its save on a member.
Ten crashes of all processes, 0 to 1 s after a deletion, caused no refusal.

**Cause.** The workload creates deleted names again by writing to them. By its schedule and the logged deletions, `day-2` became the written index 0.6 s before the cut, which stopped n2 before an fsync of its catalog.
The automatic creation itself is not logged. The other members saved a state that listed n2's copies, which never became durable.
To reproduce it, pause n1 of three nodes, create an index with two replicas, kill all processes 70 ms later, and erase the controller. `--accept-data-loss` then recovers the cluster, and loses nothing.

**Why it must refuse.** A second run began alike, but copied the directory of the paused n1 and killed only n2 and n3. n1 resumed, the index was set to `number_of_replicas: 0`, and n1 acknowledged 10 writes.
It then returned with the copied directory. All three disks are in the same condition as in the first run, and the command printed the same lines. With `--accept-data-loss` the 10 writes were gone.
So a rule that skips an empty shard, or a member whose node has not saved the index, would hide a loss from one old disk. Only the operator knows whether a disk was restored, and the runbook now says when the flag is safe.

**Test.** `TestRecoveryNamesTheMissingMemberOfAnEmptyShard` keeps the refusal. The audit's `runClusterRecoveryDuringCreation` already allows it only for an index without an acknowledged write.
