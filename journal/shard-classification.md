# One classification of what a shard serves

**Problem.** Model-run tests found four false statements in `status`:

| Case | It said | The truth |
|---|---|---|
| [Two of three nodes lose only the controllers](bugs/status-red-while-writes-succeed.md) | Writes are refused | 200 of 200 succeeded |
| Every process restarts, except one of three controllers | Healthy shards still serve | Every read got 503 |
| Three controllers and three nodes are dead | 6 of 14 shards are refused | 12 refused writes |
| The second of two killed nodes is not yet declared down | Run `accept-data-loss` | That was refused, which failed `TestAcceptDataLoss` now and then |

Each sentence had its own rule, or none.

**Decision.** `Observation.ClassifyShard` is a pure function that says whether a shard has a primary, serves reads and serves writes, and whether that comes from the state or from the primary.
The command, the page, the health endpoints and the metrics use it. Likewise `checkPromotedCopy` decides both the advice and the refusal of `accept-data-loss`, and the leader's wait reasons no longer advise it.

**Options for the evidence.** The first two were measured earlier, and the others only considered.

| Option | Result |
|---|---|
| Trust the primary's last knowledge | It misses a second failure on an idle shard |
| The reporting node probes the members | That does not show that the primary reaches them |
| Primaries keep probing such members, and tell the leader | It costs messages that nobody may read, and a primary that is cut off cannot tell the leader |
| Chosen: the reporting node asks the primary, which runs the round that confirms a read | No new replication message, and no cluster version |

Only the shards that would otherwise be reported as refusing writes, and that have a member on a node that is listed as down, are checked. A healthy cluster sends nothing.
A primary with a failed member that does not reply answers at once. A silent node delays a report by at most 0.4 s, and the answers are reused for a second. A primary of 0.4.0 gives no answer, so the state decides as before.

**Wrong guesses.**

- The third case looked like an error of addition. But without a leader, a shard with a dead replica refuses reads too, because neither all members nor a barrier can confirm them. Three existing test cases expected the understatement.
- The second case looked like the answer of an unregistered node, and a headline was written for it. Such a node answers 503; the sentence came from `status --controllers`.

**Limits.** `_cluster/health` keeps its documented colors, so a shard that has a primary but refuses reads is yellow there. Without a leader, a broken link between a primary and a replica that both
answer the reporting node shows only in the rate of failed operations.

A later test added [hung disks and relays](tests/status-and-upgrade.md#the-status).

**Racks.** The warning depends on the sizes of the racks, not on the current placement, so `drain` can print it before a copy has moved. It is not a refusal, because replacing a rack passes through that layout.
The limit for uneven racks is a ratio above 2, since a growing cluster has racks of 2, 1 and 1 nodes. A node becomes unready once it is drained, not when it starts draining:
draining all old nodes at once would otherwise empty a load balancer that does not have the new ones yet.

**Backups.** The coordinator lists a repository only hourly, so the page kept its "last good backup" while clients' listings got 500. The node whose listing fails now commits that as the listing job's result,
with an existing command, and the coordinator retries until it succeeds. Listing more often was rejected, because it costs requests to S3 and would still leave a gap.

**Gateways.** No Raft entry records the end of a gateway, so the leader keeps those events locally, and another leader does not have them. A silent gateway is recorded at the next status request, or when its session ends.
