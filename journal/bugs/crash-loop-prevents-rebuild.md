# The copies of a node in a crash loop were never rebuilt

**Found by** a model-run test of the core. A node crashed 0.3 s after each registration. With `--rebuild-delay 5s` and an idle node, its shard still had two copies after 51 s and 22 crashes.

**Cause.** Each return restarted the rebuild delay, although the copy had not caught up.

**Fix.** If a node fails within `--rebuild-delay` of its return and still has a recovering copy, the delay continues where it was. The shard now has three copies after 10 s. The same holds for a link or a disk that works briefly.

**Not chosen.** Counting the time in which the node is up: one reboot during a long catch-up would then rebuild all of its copies.

**What remains.** Only downtime counts, so a loop with long uptimes takes longer. An election forgets the downtime before the node's last return.

**Test.** `TestDowntimeAccumulatesUntilTheCopiesCatchUp` failed without the fix.

**Cost.** A node that returns from a long outage and restarts during its catch-up starts rebuilds at once. They race with its catch-up.
