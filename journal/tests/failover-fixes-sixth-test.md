# Sixth test of the fixes: failover, full disks and gateway connections

A model tested `220b6e6`, `a429615`, `d3aa99a`, `7819813`, `d1ef6bd`, `60c8007`, `fbd1a73` and `4f7c96b` on real processes for 30 minutes, and wrote one fix meanwhile. The verdicts are model-labelled.

| Tried | Result |
|---|---|
| Three recorded runs under faults with 479,000 requests: one through an upgrade from `99148f8` with TLS, and one after the fix | No violation |
| Eight nodes in four racks under load: rolling restarts, restarts of racks, repeated kills, a stop of all nodes. A rack's repeated crash with 3,000 idle shards | No lost write. Planned restarts rebuilt nothing. [A second crash did](../bugs/second-crash-starts-early-rebuild.md), which is fixed |
| Reads delayed by 100 and 900 ms, beside scans of 12 s and documents of 6 MB | The new check evicted no node. At 900 ms, both builds sometimes evict within a second. A read of 6 MB waits six times instead of once |
| A hung disk under a search, a feed read, and a large `_mget` or `_bulk` | A failover after about 3 s |
| Damage on one node, and a full disk on another | [Writes wait for the backoff](../bugs/damage-backoff-delays-full-disk-move.md) |
| Up to six starts on full tmpfs and ext4 disks with up to 1,400 copies, also without a leader, and then an expiry or a deletion | No regression. Two older gaps: [unflushed writes](../bugs/unflushed-writes-leave-no-reserve.md) and [small copies](../bugs/small-stale-copies-keep-disk-full.md) |
| A refused `recover-cluster`, the return of the old controller, and a recovery; also with a node of `99148f8` | Readiness and health were right on the new nodes |
| A restart after `accept-data-loss` on six shards | Following the advice made them green |
| Old and new gateways, killed and paused under load for 100 s, and then the finalization | No lost write, and no line about grants |
| The scripts of six of these bugs, and 24 of earlier ones | All pass |

## Changed tests

`TestRecoverClusterNamesMissingNode` and `TestRefusedPromotionIsNotDescribedAsPending` only gained assertions, so both are stricter.

## Leads

- `status` says "Start n1, n2, n3." for running nodes that `recover-cluster` has stopped, below the lines that say what they wait for.
- If more than three shards need a repeated `accept-data-loss`, the problem for the others still advises starting nodes. Their waits are right.
- With 1,000 or more copies, the reserve stayed below 2 MiB on a full disk, and fell by 64 to 128 KiB with each start, as on `eb98209`. After 30 starts it had 192 KiB, and a deletion still worked.
- A gateway's readiness stays 200 while `recover-cluster` has stopped every node.
- Not tried: a power cut after a growth of the reserve, a file system without `fallocate`, and the cost of the read monitor's mutex under load.
