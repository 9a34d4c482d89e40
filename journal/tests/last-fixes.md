# Test of the last three fixes

A model-run test of `5f8ad52`, on unchanged processes: a gateway dials only confirmed nodes, a policy keeps the snapshot from before a data loss, and a shard that cannot commit logs no expiry.

**Histories.** Four runs recorded 1.24 million requests to nodes and gateways under 339 faults, including gateway restarts during elections, on up to 10 nodes and 308 shards.
The checker found no violation, and all copies matched. A fifth run, mixed with `99148f8`, had one misordered `_bulk` result: that release's known bug, at a handoff to one of its nodes.
That run ended early, because the harness took the upgrade notice of `status` for a problem.

**Passed.** A clone's gateways across elections and a partial start. The kept snapshot after an upgrade, a stale copy's promotion, repeated losses and `recover-cluster --accept-data-loss`.
167 retention changes under kills and pauses. Expiry on full disks after an outage.

**Found.** The first has been [fixed](../bugs/kept-snapshot-satisfies-read-back.md) since, and the third is now documented.

- A regression of `d0a9fa1`: the kept snapshot satisfies the read-back. If snapshots before and after it expire in one check while the newest is corrupt, the last readable backup of later writes is deleted.
- If a restored index loses a shard before its first snapshot, the policy still deletes its source, the only complete backup.
- Deleting the index ends the protection of the kept snapshot, which `docs/backup.md` does not say.
- A partitioned primary without replicas replays old clock ticks when it reconnects, and expires documents that were read after an acknowledged `retention: null`.
- A gateway that starts under a new leader, while the nodes cannot reach the controllers, reports ready and answers 503 until the partition ends. On `99148f8` no gateway serves then.

**Tests.** No existing test was weakened. Three expected-failure scripts were deleted instead of inverted, so no test checks that the gateway refuses the dial.
The two new Go tests passed 40 of 40 runs on a busy machine.

**Not tried.** The read-back with a corrupt data file, a corrupt kept snapshot, a clone after `override-recovery`, the feed beside an uncommitted expiry, and 150 nodes.
