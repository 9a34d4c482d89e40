# `syncset changes` left a healthy node for a hung one

**Found by** a model-run test of the fixes. [The fix for `--retry-timeout`](changes-ignores-retry-timeout.md) caused it. With one of three `--url` nodes paused,
the command printed 10,000 of the healthy shards' 40,123 changes in 25 s. Before that fix, it printed all.

**Cause.** It selected the next URL after every page with `unavailable_shards`. The node that makes a shard unavailable is often in that list, and a request to it takes a minute.

**Fix.** It selects another URL only once a shard has been listed for half of `--retry-timeout`.

**Elsewhere.** A 503 still selects the next URL at once, as in `99148f8`. So the command can wait a minute at its start if shard 0 is on the hung node.

**Test.** `TestChangesTriesAnotherNodeOnlyAfterALongOutage` fails without the fix.

**Cost.** While other shards have changes, a shard that only this node cannot reach waits for half of that timeout.
