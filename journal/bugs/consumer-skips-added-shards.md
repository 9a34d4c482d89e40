# The example consumer billed only some shards of an alias's new index

**Found by** a model-run test of aliases. With a database of 0.5.0, and an alias that had moved from 2 shards to 4, the consumer billed 144 of 200 scans without a message.

**Cause.** Such a database gets the first index's shard count only with the next page. `follow_indices` compared a count that it had read before that page, and took NULL for "equal".

**Fix.** It reads the count when it starts on the next index. If that is still NULL, because the former index is deleted, the counts differ, so the first process reads all shards.

**Test.** `TestConsumerReadsAllNewShardsWithoutARecordedShardCount`.
