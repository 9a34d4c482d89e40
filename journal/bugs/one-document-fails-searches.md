# One document failed every search that read it, or was silently omitted

**Found by** [a model-run test](../tests/secondary-indexes.md).

**Trigger.** A queried field had about 16,000 dates in an unknown time zone, or megabytes inside almost 100 nested arrays, or the field of a `terms` aggregation had over 65,535 distinct values in one document. Those searches got a 400.
A field with over 100,000 values, or a keyword above 32,766 bytes, counted as missing, so a search omitted a matching document.

**Cause.** The evaluator kept all values of a document in memory, and charged its work and its buckets to the limits of the whole search.

**Fix.** [Values are streamed](../large-documents-in-searches.md), the most expensive document is exempt from the work limit, and a `terms` aggregation counts its keys in several passes.

**Tests.** `TestOneLargeDocumentIsAnsweredFor`, `TestMemoryDoesNotGrowWithADocumentsValues`, `TestTermsOfLargeArraysAreExact` and `TestOversizedFieldsAreSearchedLikeOthers` fail without the fix. They replace the script.
