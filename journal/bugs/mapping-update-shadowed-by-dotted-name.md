# A mapping update had no effect after an earlier one had named the field with dots

**Found by** a model-run test of searches. An acknowledged `ignore_above` of 256 left the value 6 in force, and searches omitted a document.

**Cause.** Updates were merged as JSON text, so `a.b` and `a` with the property `b` were two members, of which the parser took the last. A template and a create request were merged in the same way.

**Fix.** Both merges build one tree of fields, and write nested properties. A redefined field replaces its parameters whole, which removes the patches that reset or cleared single ones.
Mappings that already have both spellings keep their meaning, because the order of their updates is unknown. The next update of that field takes effect.

**Test.** `TestUpdateDefinesEachFieldOnce`, and `TestDifferentialMappingUpdates` against OpenSearch. Both fail without the fix.

**Cost.** None on the request path. The stored format is the same, so release 0.5.0 reads the result alike.
