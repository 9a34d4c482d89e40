# The feed skipped a serving shard whose node was listed as down

**Found by** a model-run test of the clients. With all nodes of one shard cut off from the controllers, its writes got 201, but the feed lacked 68 of 370 until the partition ended.

**Cause.** The feed read a shard without an available primary only when no other shard had a change.

**Fix.** A feed request probes such shards in the background, at most every 2 s per process. An answer counts as a change notice, and the shard is then read like any other until a read times out.
The result is kept between requests, so a consumer that polls rarely gets the shard too.

**Rejected.** Treating the shard like one that timed out is simpler, but a node that has really failed would then delay the healthy shards by up to half of `timeout` at each retry.

**Test.** `TestShardOfADownNodeIsReadOnlyWhileItAnswers`.

**Cost.** The shard's changes pause for up to about 4 s when its node is listed as down. Each red shard of a followed index causes a few small frames a second.
