# A shard held its requests without end over a very slow link to the leader

**Found by** a model-run test of the fixes. With a round trip of 7 s to the leader and one due document, 5 or 6 of 20 requests with `timeout=2s` got 500 or 503, for as long as the link was slow.
It was an unreleased regression of [the fix for expiry over a slow link](slow-barrier-stops-expiry.md).

**Cause.** Requests waited 4.8 s for each barrier. Its reply then came too late, and started the next barrier with the same wait.

**Fix.** After a reply that even the longest wait would not have covered, the next barrier holds no request.

**Test.** The case "delay above the limit" of `TestSlowBarrierExpiresOnlyDocumentsThatNoLateRequestHasSeen` fails without the fix.

**Cost.** After a partition, an expiry over a slow link takes one more round trip.
