# A policy deleted a snapshot that had just been restored

A model-run test of backups found it. A restore that began and ended during a slow listing did not protect its snapshot.

**Cause.** The policy chose from the state before the listing, and a restore did not invalidate that choice.

**Fix.** The coordinator confirms its choice against the state after a barrier. From cluster version 4, the control plane also refuses a deletion
that predates a restore. The first way of doing so [serialized restores](concurrent-restores-conflict.md).

**Test.** `TestPolicyDeletesOnlyOnProof` and `TestRestoreRefusesEarlierPolicyDeletion`. Both failed on the commit before the fix.

**Cost.** Before version 4, a whole restore can still fall between the barrier and the commit.
