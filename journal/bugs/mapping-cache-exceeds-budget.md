# Parsed mappings of earlier versions stayed in memory

**Found by** a model-run test of searches. A node with a budget of 256 MiB grew by 52 MiB with each update of a mapping of 0.9 MB, and kept that after the index's deletion.

**Cause.** A cache held the trees of 256 versions of any size. Two others kept the earlier settings alive as their keys.

**Fix.** A search builds no tree, but parses the paths of its fields (`mapping.View`). The other two caches have one entry for each index, which ends with its settings. See [the design](../search-limits.md).

**Test.** `TestSearchesKeepNoEarlierMappings` in `internal/httpapi`, `TestCacheEntryEndsWithItsSettings` in `internal/httpapi/catalog`, and `TestViewFindsTheFieldsOfParse` in `internal/query`.
