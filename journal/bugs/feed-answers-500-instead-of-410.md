# The feed answered 500 instead of 410

**Found by** a model-run test of the clients, with two primaries that were slow for a moment. A retry got the 410. The bug was never released.

**Cause.** After a refusal in the last pass, the other shards were asked with the interruptible reads of that pass. Only `readPage` handles an interruption.

**Fix.** `writeRefusedCursor` ends that mode first. It is the only read after `readPage`.

**Test.** `TestChangeDoesNotInterruptARefusal`.

**Cost.** None.
