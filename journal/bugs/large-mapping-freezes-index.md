# A large mapping blocked every change of its index

**Found by** a model-run test of the limits. After two accepted mappings, every settings change got 400.

**Cause.** A change sends the old and the new definition in one request of at most 2 MiB.

**Fix.** A change that grows one index's mappings and inert settings beyond 1,020 KiB gets 400.

**Test.** `TestMappingCannotGrowUntilItBlocksSettings` failed without the fix.

**Cost and remaining work.** An index that already exceeds 1 MiB must first shrink its mappings, for example with `PUT _mapping {"properties":null}`.
