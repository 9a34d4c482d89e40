# One unavailable shard blocked the whole tail

**Found by** a model-run follow-up test. Nothing was merged in 60 s, even with `--shards`.

**Cause.** The recovery waited until all shards had confirmed `index.standby`, and read each range of shards as a unit.

**Fix.** It confirms, reads and merges each shard by itself, in rounds. After two minutes without progress it names the remaining shards and fails.

**Test.** `TestTailOfAnUnavailableShardDelaysNoOther` failed without the fix.
