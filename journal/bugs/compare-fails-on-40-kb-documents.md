# `compare` could not finish if 1,000 documents of a shard exceeded 32 MiB

**Found by** a model-run test of the connectors, with documents of 40 KB.

**Cause.** `_mget` reports that limit as an error of each item. `compare` took it for a transient failure, and repeated the same request until `--retry-timeout`.

**Fix.** It treats that item like a 400, and halves the request.

**Test.** `TestMigrationComparesLargeDocuments` fails without the fix.

**Cost.** None.
