# A full node keeps outdated copies of less than 1 MiB after an expiry (open)

**Found by** a model-run test of the fixes; `eb98209` has it too. A node with a full disk restarted, and so left the in-sync sets. A shorter retention freed the other disks,
but this node still had the 22 MB of its 40 copies after 45 s. With the same documents in 4 shards, or with larger copies, it freed them.

**Cause**, from reading the code. [Such copies are replaced](bug-full-node-never-expires.md), but `sendDiskReports` lets the node delete the old one first only if it has at least `minReportedCopySize`.

**No fix was attempted.** The space is at most 1 MiB per copy, and a fix would widen a rule that deletes data.

**Test.** `tests/knownbugs/testdata/gaps/small-stale-copies-keep-disk-full/repro.py` is expected to fail.
