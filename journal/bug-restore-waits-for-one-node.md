# One node without S3 access keeps half of a restore red, with "No problems."

**Found by** a model-run test of the operator's tools, on `99148f8`.

**Trigger:** During a restore, one node's connections to S3 are refused. The script gives it a closed loopback port as its endpoint.

**Effect:** 6 of 12 shards are still unavailable after 90 s, although two nodes of each can read the repository. `status` says red and "No problems.", and names neither the node nor the error. By the code, the error appears after 30 minutes, and the copy is never replaced. In one run, draining and stopping that node let the restore finish.

**Cause:** A shard's restore ends only when every member has loaded it (`core/replication/backup.go`), and a live member that cannot load is never removed. `restoreCopy` reports nothing before `outageTimeout`, and `status` lists no problem for restoring shards.

**Repeated:** 3 of 3; the control exits 0.

**Fix.** From cluster version 4, a member that cannot read the manifest asks the nodes of the other members to read it. If `min_in_sync_copies` of them can, it has itself moved to `recovering`, and one of them replaces it as the primary. No seal is needed, because a restoring shard has served no request. The primary rebuilds the copy after the restore.

**Failed attempt.** The first version refused an exclusion during a handoff. But a handoff to a copy that cannot load never ends, which the test on real processes showed. A simulation of 3,000 seeds with random exclusions added found no violation.

**Rejected.** Reporting the copy as damaged would use existing steps, but a general outage would then mark every copy.

**Remaining.** A shard without a spare member (fewer than two replicas, by default) still waits for the node, and shows the error after 30 minutes. It would need a new placement that avoids the node.

**Test.** `TestRestoreContinuesWithoutANodeThatLacksTheRepository`, `TestRestoreFailuresAndExclusions`.

**Cost.** New fields in `RestoreReport`.
