# A rebuild released the log copy of a shard's second rack

**Found by** a model-run test of the control plane. A primary was isolated while a replica's disk hung. The shard then had both members in one rack for a minute, beside healthy nodes of two others. The loss of that rack took a document from version 295 back to 20.

**Cause.** The rebuild was placed for the isolated primary, in the rack of the replica that was then promoted. Its addition released the log copy in another rack, because `updateBaseCopies` only counted the members.

**Fix.** [The rack invariant](../two-racks.md) keeps that log copy. Below cluster version 6, the primary holds the addition back, and a rebuild in another rack starts at once.

**Tests.** `TestRebuildInThePrimaryRackKeepsTheLogCopy` at both versions, `TestShardInOneRackKeepsItsLogCopyUntilAnotherRackHasACompleteCopy`, and the simulator's check P9.
