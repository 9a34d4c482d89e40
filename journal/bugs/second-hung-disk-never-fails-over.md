# The primaries on a second hung disk were never replaced

A model-run test of the protocol hung the disks of one rack, two of five nodes. The six shards that the second node led answered 500 for the whole run.

**Cause.** At most a third of the nodes could be degraded, to keep overload from evicting everyone. The first node held the only slot for as long as its disk
hung.

**Fix.** The limit of a third now applies only while most reachable nodes have a stalled disk or look isolated, and those are not just one rack of several.
Otherwise a further node is degraded once its symptom has lasted for one more failure timeout. That delay lets the reports of a cluster-wide stall arrive first.

**Test.** `TestStalledDisksOfAMinorityOrOneRackLoseTheirRoles` failed without the fix. It has two disks in one rack and in two, a cluster of one rack, and a
rack with most of the nodes. `TestStallOfAllDisksCausesNoEvictionStorm` passes unchanged.

**Cost and limits.** Nodes beyond the third fail over 600 ms later. If most nodes in several racks stall, the leader still takes that for overload, and only a
third lose their roles. No format or protocol changes.
