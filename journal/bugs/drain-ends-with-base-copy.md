# `drain` ended while its node held the only second copy of a shard's documents

**Found by** a model-run test of the fixes' neighbours. A node returned with a base copy and too little space to catch up. `drain` said "drained" at once, its disk was replaced, and the primary's loss then took 8,000 documents.

**Cause.** The status counted members and recovering copies. A base copy is usually a recovering copy too, but not if the rest of the shard does not fit.

**Fix.** The count includes base copies. `drain` and `status` also name anything else that only the drained node has.

**Test.** `TestDrainWaitsForABaseCopy`.
