# A restore waited far longer than a minute for a node without the repository

**Found by** a model-run test of the fixes. A gap of [restore-waits-for-one-node](restore-waits-for-one-node.md).

**Trigger.** One node gets 503 after a download has begun: the shard was still red after 150 s. Or it has many copies: 161 of 1,000 shards were restored after 270 s.

**Cause.** A copy was excluded only at the end of a failed attempt. A part is repeated for five minutes, and only eight attempts run at once, for 10 s or more each.

**Fix.** One job per node and snapshot reads a manifest every 10 s. After 20 s of failures it excludes the copies that are not loaded, 64 at a time.
Each exclusion directly follows one more failed read. Otherwise the end of an outage of all nodes would exclude a copy of every shard.

**Rejected.** A shorter limit for a part would discard a table's download in every short outage.

**Test.** `TestCopyIsExcludedDuringItsDownload`.

**Cost.** One read per node every 10 s during a restore. A small restore now waits about 35 s for such a node, instead of 12 s.
