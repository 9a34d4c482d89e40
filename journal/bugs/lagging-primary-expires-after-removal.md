# A reconnected primary expired documents after the retention was removed

**Found by** a model-run test of the fixes. The primary of an index without replicas was cut off while its documents became due. `retention: null` was acknowledged, and a gateway read
100 documents. After the partition, none was left.

**Cause.** The node replayed each missed state, and acted on ticks that preceded the change of the settings.

**Fix.** A due expiry waits for a barrier, and is then decided again from the state that the barrier confirmed. A barrier that takes over two failure timeouts (1.2 s) is replaced, because its reply may have waited behind a partition too. [A later fix](slow-barrier-stops-expiry.md) covers slow links.

**Elsewhere.** Closing a partition on an old tick removes nothing. Stamps already use a barrier. Purges of tombstones depend on no cluster setting.

**What remains.** A change that commits between the barrier and its reply does not stop that expiry. The documents were due before the change.

**Test.** `TestExpiryNeedsARecentlyConfirmedRetention` fails in three cases without the fix. A simulator scenario did not show the bug: its node fetched newer states from its peers.

**Cost.** One barrier per node and tick with a due expiry. A primary that cannot reach the leader expires nothing.
