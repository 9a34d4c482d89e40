# A rebuild prefers the primary's rack to a slow node (open)

**Found by** [a test of two slow copies](../tests/control-plane-churn.md). One rack is down, and the second loses a node while its other nodes are slow. Nothing is lost unless the third rack's disks are lost too.

**Cause.** The log copy goes to the slow node, because its rack comes first. `findRepairTarget` considers a slow node only if no other can take the copy, so the rebuild goes to the primary's rack.
Its completion releases the log copy. Writes are then acknowledged in one rack, which `status` reports.

**Reproduction.** In `tests/knownbugs/testdata/gaps/rebuild-prefers-shared-rack/repro.py`, 6 of 12 shards had all members in one rack 10, 20 and 30 s after the failure. With `--control`, the node is not slow, and none did.

**A possible fix** is to put the rack before slowness for urgent rebuilds too. A copy that cannot keep up would then never complete, so the shard would also need the rebuild on the fast node, without releasing its log copy.
