# `syncset changes` needed shard 0 to start

**Found by** a model-run test of the clients. With shard 0 down, `--shards 2` printed nothing and failed.

**Cause.** The command took the shard count from a successful read of shard 0.

**Fix.** The feed sends `X-Syncset-Shard-Count` with its errors too, and the command accepts it. Reading the first selected shard instead would have
left the bug for a range that starts with the unavailable one.

**Test.** `TestChangesCommandStartsWithoutShard0`, which I saw fail without the fix.

**Cost.** None. The start still waits for one timeout of shard 0, and needs an upgraded server.
