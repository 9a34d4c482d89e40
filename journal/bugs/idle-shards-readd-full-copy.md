# Idle shards removed and added a full copy without end

**Found by** a model-run test of the fixes. It is a regression of [the removal of full members](full-replica-disk-refuses-writes.md), and was never released. Nothing was lost.

**Symptom.** One disk of six filled while its shards got no writes. The control plane then committed about 40 states per second, and health alternated between red and yellow. One write to each shard prevented it.

**Cause.** A primary learns that a copy is busy only from a reply, and an idle shard has none. So it added the copy back as soon as the leader had removed it. The tests of that fix kept writing, or blocked every catch-up.

**Fix.** A primary probes a member that has been removed, and adds it only after the reply. A primary of `99148f8` does not, and looped with a new leader too, so the leader removes a full member only from cluster version 4.

**Elsewhere.** The state says which copies of a slow node stay out, and a failed member is probed already.

**Tests.** `TestRemovedMemberOfAnIdleShardIsAddedOnlyAfterItReportsSpace` and `TestFullMemberStaysForItsRackAndBeforeFinalization` fail without the fix.

**Cost.** Until `finalize-upgrade`, a full member's shard refuses writes until its move ends. Each removal costs one probe.
