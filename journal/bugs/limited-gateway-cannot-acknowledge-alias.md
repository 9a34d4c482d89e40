# A gateway with limited grants could not acknowledge some alias changes

**Found by** [a model-run test](../tests/aliases-and-migration.md). The change is committed, and the response correctly promises nothing.

**Trigger.** A gateway creates an index whose template has an alias, and an index outside its certificate's grants has that alias too. After its `timeout` the request gets `"acknowledged": false`, and its repetition a 400 because the index exists.
Until a node has fenced that alias, the gateway also acknowledges no removal by a pattern that matches it, even from an index without it.

**Cause.** The [fence](../aliases.md) must reach every shard of the indices that had the alias, and nodes refuse the gateway those outside its grants.

**Fix.** Only nodes run the fence. The primary of an index's first shard completes it whenever the state lists an unfenced alias there, and a gateway waits until the state no longer does. That needs no new message.
It also completes the changes that nothing waits for: automatic creations, and requests that have timed out. A gateway can no longer confirm a fence, so nothing rests on its word.

**Rejected.** Letting a gateway ask any shard would give it requests outside its grants. It still could not be trusted to clear the record, so each later change would ask again.

**Tests.** `TestGatewayAcknowledgesAnAliasThatAnIndexOutsideItsGrantsHas` replaces the script, and failed for both requests without the fix. It allows one attempt of 10 s instead of two of 2 s.
`TestGatewayAcknowledgesNoAliasChangeBeforeEveryShardEnforcesIt` stops a node with a shard outside the grants.

**Cost.** An alias change through a gateway waits for two more intervals of 50 ms.

**A regression of the fix.** While other aliases of the index kept changing, a gateway acknowledged none. [A later test](../tests/searches-tails-and-fences.md) found and fixed that.
