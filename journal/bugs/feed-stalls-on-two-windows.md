# Two unavailable shards stopped the first pass of all others

**Found by** a model-run test of the clients. Two shards failed in the middle of their pass in key order. The healthy ones delivered 2,920 of 9,034
documents, and then 503.

**Cause.** A cursor may have two open windows, which bounds its length. Those of unavailable shards counted.

**Fix.** They no longer count, whether the cluster state or a timeout shows the failure. Closing such a window instead would repeat changes, which the
feed promises not to do.

**Test.** `TestWindowsOfUnreachableShardsDoNotBlockTheFeed`, which I saw fail without the fix.

**Cost.** Each such shard adds a key to the cursor. With several keys of the maximum length, a consumer that uses the URL gets the 400 that asks for
`POST`.
