# Operator commands stopped at the first URL's 503

**Found by** a model-run test of operations. With a hung disk on the first node of `SYNCSET_URL`, even `status` and `drain` failed.

**Cause.** `Client.Open` returned the 503, and changed the node only for a later request.

**Fix.** A 503 means "not applied", so the request goes to the next URL. If all fail safely, the result is the first 503.

**Alternatives and other places.** If a later node fails with an unknown outcome, that error is returned, because the 503 would be false.

**Test.** `TestRequestGoesToTheNextNodeAfterA503` failed without the fix.

**Cost.** A request that every node refuses is sent once per URL.
