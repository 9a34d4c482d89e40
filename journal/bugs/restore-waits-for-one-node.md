# One node without S3 access kept half of a restore red, with "No problems."

**Found by** a model-run test of the operator's tools, on `99148f8`.

**Trigger:** During a restore, one node's connections to S3 are refused. The script gives it a closed loopback port as its endpoint.

**Effect:** 6 of 12 shards are still unavailable after 90 s, although two nodes of each can read the repository. `status` says red and "No problems.", and names neither the node nor the error. By the code, the error appears after 30 minutes, and the copy is never replaced. In one run, draining and stopping that node let the restore finish.

**Cause:** A shard's restore ends only when every member has loaded it (`core/replication/backup.go`), and a live member that cannot load is never removed. `restoreCopy` reports nothing before `outageTimeout`, and `status` lists no problem for restoring shards.

**Repeated:** 3 of 3; the control exits 0.

**Fix.** From cluster version 4, a member that cannot read the manifest asks the nodes of the other members to read it. If `min_in_sync_copies` of them can, it has itself moved to `recovering`, and one of them replaces it as the primary. No seal is needed, because a restoring shard has served no request. The primary rebuilds the copy after the restore.

**Failed attempt.** The first version refused an exclusion during a handoff. But a handoff to a copy that cannot load never ends, which the test on real processes showed. A simulation of 3,000 seeds with random exclusions added found no violation.

**Rejected.** Reporting the copy as damaged would use existing steps, but a general outage would then mark every copy.

**Shards without a spare member** (fewer than two replicas, by default) still waited after that fix. Now the failing copy also asks a few random other nodes, those in unused racks first, and names those that can load the shard.
If another member can load too, they get recovering copies, and their addition removes the failing member. Otherwise the restore starts again on them.

**Not chosen for those.** A list of avoided nodes in the state would let the planner choose, but it could pick another failing node, and the list would need an expiry.
Always starting again would discard the other member's download, and need its space twice. Swapping in an empty verified member could truncate a committed no-op.

**Simulation.** With random replacements added, one seed failed the rule that a new primary logs nothing from its predecessor. That entry was a no-op of a restoring shard, which serves no request, and
the exclusion uses no seal. With restoring shards exempt from that rule, 8,000 seeds passed.

**Remaining.** If fewer than `min_in_sync_copies` nodes can reach the repository, the shard waits, as in a general outage.

**Test.** `TestRestoreContinuesWithoutANodeThatLacksTheRepository`, `TestRestoreFailuresAndExclusions`, `TestRestoringMemberIsReplacedOnTheReportedNodes`.

**Cost.** New fields in `RestoreReport`. A node that loses the repository for over 20 s loses its partial downloads. During a general outage, each copy asks up to six more nodes about twice a minute.
