# After the deletion of one of an alias's two indices, an old state still refused its writes

**Found by** a model-run test of aliases and grants. A gateway that was cut off from the controllers answered 400, "no write index is defined".

**Cause.** The deletion changed what the alias means, but not the catalog version, so the gateway's check passed.

**Fix.** From cluster version 6 on, the deletion of an index with aliases raises that version, and its acknowledgement waits for the witnesses.

**Test.** `TestOutdatedProcessConfirmsItsStateBeforeARefusal`.
