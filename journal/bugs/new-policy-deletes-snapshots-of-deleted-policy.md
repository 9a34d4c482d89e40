# A new policy deleted the snapshots of a deleted policy with its name

**Found by** a model-run test of the operator's tools. The new policy had other indices and conditions, and deleted the only snapshots of a deleted index.

**Cause.** A snapshot belonged to a policy by name alone.

**Fix.** A new policy gets a random id, which `PUT`, `_stop` and `_start` keep. Its snapshots record the id, and it deletes only those.

**Rejected.** Comparing a snapshot's start with the policy's creation needs no format change, but depends on clocks.

**Test.** `TestPolicyKeepsTheSnapshotsOfADeletedPolicyWithItsName`.

**Cost.** A policy gets an id only from cluster version 4 on, because earlier releases would drop it. The snapshots of a policy that was deleted and created again must be deleted by hand.
