# A log copy on a very slow disk is never replaced (open)

**Found by** a model-run test. `tests/knownbugs/testdata/core/slow-log-copy-is-not-replaced/repro.py` is expected to fail. No fix has been tried yet.

**Cause.** `canSubstitute` (`internal/core/detector/substitution.go`) returns false if a log copy is on a slow node, and `needsSubstitute`
(`internal/core/replication/slow_member.go`) is false once a shard uses log copies. Both assume that a slow complete copy can be added back instead.
After the loss of two of three nodes there is none. `substituteSlowMember` (`internal/core/failover/slow_members.go`) moves a log copy only out of the primary's rack.

### Steps

1. Start three zones with three nodes each. Store a shard whose rebuild takes minutes.
2. Kill one zone, and the shard's replica in a second zone. The shard continues with a log copy there.
3. Delay each sync of the log copy's node by 200 ms. Another node of that zone is healthy and has no member of the shard.
4. Wait 15 s, and measure the writes.

**Expected.** A log copy on the healthy node takes over within a few seconds.

**Got.** The node is declared slow, but its log copy stays. The median write takes 372 ms instead of 3 ms until the rebuild ends, which takes hours
for a large shard. `status` advises `syncset drain`, which does not move the log copy either (tried once). The same node's complete copies are replaced. With syncs of 400 ms the log copy counts as failed and is replaced, so the slower disk does less harm.

**Repeated.** 3 of 3 runs.

**Control.** `--control` leaves the replica running and delays its syncs instead. A log copy replaces it, and the median is 3 ms: 0 of 2.

**Suggested fix.** If no base copy can be added back, replace a very slow log copy as a relocation does: mark it as failed, and place another on a
node that is not slow, in as many racks.
