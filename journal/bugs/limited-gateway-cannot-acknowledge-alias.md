# A gateway with limited grants cannot acknowledge some alias changes (open)

**Found by** [a model-run test](../tests/aliases-and-migration.md). The change is committed, and the response correctly promises nothing.

**Trigger.** A gateway creates an index whose template has an alias, and an index outside its certificate's grants has that alias too. After its `timeout` the request gets `"acknowledged": false`, and its repetition a 400 because the index exists.
Until a node has fenced that alias, the gateway also acknowledges no removal by a pattern that matches it, even from an index without it.

**Cause.** The [fence](../aliases.md) must reach every shard of the indices that had the alias, and nodes refuse the gateway those outside its grants.

**No fix was attempted.** If any gateway could wait for a state on any shard, it could delay that shard's writes. A node could run the fence for the gateway instead.

**Test.** `tests/knownbugs/testdata/gaps/limited-gateway-cannot-acknowledge-alias/repro.py` is expected to fail. Neither request was acknowledged in two attempts. With `--control`, whose certificate covers both indices, both were at once.
