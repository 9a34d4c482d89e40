# No document expired while every barrier took over two failure timeouts

**Found by** a model-run test of the fixes. It was a consequence of [the fix for expiry after a removed retention](lagging-primary-expires-after-removal.md).
A proxy delayed the traffic between the nodes and the controller by 0.7 s in each direction. A document with a retention of 10 s was still there after 35 s. Nothing was lost.

**Cause.** An expiry discarded a barrier that was older than two failure timeouts (1.2 s), because its reply may have waited behind a partition.

**A wrong guess** was that a longer limit must widen the earlier bug. The leader answers a barrier at a moment when the documents are due. A late expiry does harm only
if a client has seen them since, and so believes that a removal of the retention has saved them.

**Fix.** After a late reply, the next barrier stays valid for as much longer. From 1.2 s on, the shard's reads and writes wait for it, and reads also for the expiry's commit.
If it is later still, they continue and nothing expires. The first barrier never delays a request, so a partition does not. The document now expires after 14.8 s, and with 2 s in each direction after 22.3 s.

**What remains.** The wait is limited to 4.8 s, so a round trip above ten failure timeouts (6 s) counts as time without a leader, which is documented to delay expiry.
A node cannot tell such a reply from one that predates a removal. Without the limit it would have to stop the shard beyond the requests' default timeout, or lose documents.

**Test.** `TestSlowBarrierExpiresOnlyDocumentsThatNoLateRequestHasSeen` fails without the fix.

**Cost.** On such a link, a shard's requests wait for the round trip less 1.2 s, once per sixteenth of the retention.

**Outcome.** From cluster version 5 on, [the expiry watermark](../expiry-watermark.md) replaces that barrier and the wait. The script with a round trip of 7 s passes, and `TestExpiryNeedsNoTimelyBarrierAndHoldsNoRequest` replaces it.
