# With two hung disks among five nodes, a fifth of the writes kept failing

A model-run test with a recorded history hung both disks of one rack under load. 18% to 22% of the writes failed until its end.

**Cause.** It is the limit of degraded nodes, which [another test](second-hung-disk-never-fails-over.md) found independently.

**Fix.** The limit of a third now applies only while most reachable nodes have a stalled disk or look isolated, and those are not just one rack of several.
Otherwise a further node is degraded once its symptom has lasted for one more failure timeout. That delay lets the reports of a cluster-wide stall arrive first.

**Test.** `TestStalledDisksOfAMinorityOrOneRackLoseTheirRoles` failed without the fix. It has two disks in one rack and in two, a cluster of one rack, and a
rack with most of the nodes. `TestStallOfAllDisksCausesNoEvictionStorm` passes unchanged.

**Cost and limits.** See the other entry.
