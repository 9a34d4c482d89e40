# Documents that were read after the removal of the retention vanished at a later failover

**Found by** a model-run test of the core. `99148f8` has it too. A primary logged an expiry that reached no replica, and crashed together with one of them. The survivor was promoted, but could not commit its no-op.
After `retention: null` it returned the documents. Then it crashed, the other two returned, and the old expiry committed: 46 of 2,924 documents were gone.

**Cause.** A new primary held reads only for an expiry in its own log. Until its no-op commits, another member's longer log can still win a promotion.

**Fix.** A new primary computes which partitions were due before its term. While its no-op is uncommitted, reads wait if a raised or removed retention now keeps one of them.
The change can precede the promotion, so from cluster version 4 on the index records the highest stamp that was due at the change, and each shard's term. A copy that has applied an entry of a later term ignores the record.

**Not chosen.** The later primary cannot discard the entry, because it may have committed. Holding all reads until the no-op commits would stop every lone survivor. Remembering the old retention in the node's memory misses a skipped state and a restart.

**A wrong guess.** The first scenario restarted the survivor, and passed without the fix: an unverified copy is not promoted alone. It now pauses the survivor.

**Elsewhere.** A write that logs nothing already waits for the no-op. A purge that a new primary lacks depends on no cluster setting.

**Tests.** The scenarios `retention_removed_after_unreplicated_expiry` and `retention_removed_before_promotion` failed without the fix. `retention_removed_before_due`, `retention_removed_without_possible_expiry` and
`TestRetentionExtensionRecordsExactlyTheDueStamps` check that other reads continue. The finder's script showed the bug in 3 of 5 runs before the fix, and in 0 of 4 after it.

**Cost.** A few bytes per shard in the state. A shard that had a due, unexpired partition at the change holds reads at its next change of primary until the no-op commits, even if no expiry was logged.
That takes one round of replication, or lasts while the shard has too few copies to accept writes. The documents of an expiry that was logged may still expire.

**What remains.** Before `finalize-upgrade`, a change that precedes the promotion is not covered. Neither is a survivor that also lacks the partition's stamp: it must have received no entry for a whole retention and stayed in `in_sync`.

**Outcome.** From cluster version 5 on, no read waits. The change of the retention is [acknowledged only once each shard has committed its no-op and the watermark](../expiry-watermark.md), which covers a survivor without the stamp too.
The other case was of cluster version 3, which no longer runs.
