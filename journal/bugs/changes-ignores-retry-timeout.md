# `syncset changes` ignored `--retry-timeout` while one shard was down

**Found by** a model-run test of the clients and connectors. While another shard got a write every second, the command neither ended nor printed an error.

**Cause.** A page with any change has status 200, and did not mention the unavailable shard. Only a failed request started the timeout.

**Fix.** A page lists such shards in `unavailable_shards`. The command tries its other URLs, and fails once every page has listed a shard for `--retry-timeout`.
With `--follow` it logs the shard at that interval and continues, because ending would stop the changes of the healthy shards.

**Not chosen.** A timeout on `caught_up` alone cannot tell an outage from a long backlog.

**Elsewhere.** An export and a scroll fail on the shard itself.

**Test.** `TestRetryTimeoutAppliesToAShardThatStaysUnavailable` fails without the fix. `TestChangeEndsTheWaitForAnUnreachableShard` checks the field.

**Cost.** One optional field in the response. Against an older server, the command behaves as before.
