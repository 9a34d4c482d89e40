# A full node kept outdated copies of less than 1 MiB after an expiry

**Found by** a model-run test of the fixes; `eb98209` has it too. A node with a full disk restarted, and so left the in-sync sets. A shorter retention freed the other disks,
but this node still had the 22 MB of its 40 copies after 45 s. With the same documents in 4 shards, or with larger copies, it freed them.

**Cause**, from reading the code. [Such copies are replaced](full-node-never-expires.md), but `sendDiskReports` lets the node delete the old one first only if it has at least `minReportedCopySize`.

**Fix.** That limit only keeps reports short. An outdated copy of any size now yields to its replacement. The conditions that protect the data are unchanged: two verified members on live nodes, the liveness check, and no kept copy.

**Test.** `TestExpiryFreesAFullDiskWithSmallOutdatedCopies`, which needs root, failed without the fix.
