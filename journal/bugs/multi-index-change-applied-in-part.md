# A change of several indices stopped halfway at a size limit

**Found by** a model-run test of aliases and grants. `PUT /scans/_mapping` changed the alias's first index, and then answered 500.

**Cause.** The limits of one index and of the whole cluster were checked only when each index's request was sent.

**Fix.** `validateUpdate` checks both beforehand, the latter with the growth of all indices together.

**Test.** `TestSizeLimitsAreCheckedForAllIndicesBeforeAnyChanges`.
