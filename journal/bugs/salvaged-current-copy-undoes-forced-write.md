# A repeated import undid the operator's choice between two lines

**Found by** a model-run test of the fixes; earlier builds have it too. The operator imported a kept copy's line with `--replace-existing`, and repeated the first import. That silently stored the other line again.

**Cause.** The file also has the current copy's documents. Their limit was only a term, which is still the shard's, so they replaced any later write with a lower version.

**Fix.** Every line has a `_max_seq_no`. Unless the record precedes a recovery, the limit is its own position.

**Tests.** `TestLineFromBeforeARecoveryReplacesOnlyTheFirstTermOfItsCopy` and the other tests of exact lines now expect that field, and were seen to fail without the fix.

**Limit.** A higher timestamp still wins.

**Cost.** One more field per salvaged line. Servers are unchanged.
