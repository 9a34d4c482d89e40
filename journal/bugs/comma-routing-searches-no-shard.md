# `?routing=,` searched no shard

**Found by** a model-run test of earlier leads.

**How it showed.** A document that was written with the routing value `,` was missing from a search and a count with the same parameter, which answered 200.

**Cause.** The parameter is a comma-separated list. It was split into an empty list, which allowed no shard.

**Fix.** A parameter that consists only of commas is one routing value.

**Elsewhere.** The other users of `SplitList` take names, which cannot contain a comma, or field patterns.

**Test.** `TestRoutingValueOfOnlyCommasIsSearched` counted 0 documents without the fix.

**Cost.** None.
