# A first pass before finalization skipped restored documents

**Found by** a model-labelled review, and reproduced by a model-run test. After a restore, a consumer was `caught_up` with 0 of 10 documents that had
expired before its first pass.

**Cause.** A cursor of version 2 cannot record that its pass omitted removed records.

**Fix.** A cursor without a term is assumed to have omitted some. Its first page after finalization records that if the shard has ever removed a
record. If a restore comes first, the shard is read again.

**Test.** `TestFirstPassWithoutProgressIsRepeatedAfterARestore`, which I saw fail without the fix.

**Cost.** The restore of a snapshot from before finalization can make such a consumer read shards again needlessly.
