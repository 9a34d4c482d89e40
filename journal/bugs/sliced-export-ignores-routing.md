# A sliced export ignored the `search_routing` of an alias

**Found by** a model-run test of aliases and the migration. The slices returned all shards, where a scroll of the same alias returned one.

**Cause.** The reader searches each shard of the concrete indices, and repeated only the alias's filter.

**Fix.** It takes the shards from `_search_shards` too. While a shard has no active copy, that response does not give its number, so the request is repeated.

**Test.** Both aliases of `TestMigrationCopiesEachKindOfIndex` fail without the fix.

**Cost.** None.
