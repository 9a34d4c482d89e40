# The feed starved a shard with a large routing value

**Found by** a model-run test of the clients. Without a fault, one shard delivered nothing in 60 pages while the others got writes.

**Cause.** A result that needs the whole page got it only if no other backlog had been read. Smaller backlogs are read first, and a consumer that is
slower than the in-memory tail always has some.

**Fix.** Such a shard now gets the whole page at random: with half the free fraction of the page as the probability, and at least 1/16. Always giving
it the page would starve the others for its whole backlog. I considered alternating by `IsCaughtUp`, but among thousands of shards some are always
behind. A bit in the cursor has no place in its version 1.

**Test.** `TestLargeRoutingValueAndOtherShardsBothProgress`, which I saw fail without the fix.

**Cost.** Some pages are discarded and read again. Repeating a request can give a different page.
