# A repeated creation got its 400 before the template's alias was fenced

**Found by** a model-run test of aliases and grants. After the 400, a node that was cut off still stored a write in the alias's former index.

**Cause.** The first attempt and its repetition waited in separate code, and the latter only for the aliases of the body.

**Fix.** `createIndex` has one wait for both outcomes, on the aliases of the index that the request builds. It now includes the witnesses, which a creation with `wait_for_active_shards=0` had skipped.

**Test.** `TestRepeatedAliasChangeIsRefusedOnlyAfterItsFence`.
