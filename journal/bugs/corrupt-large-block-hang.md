# A flipped bit in a large document blocked reads

**Found by** a model-run review. After one flipped bit in a document of 15 MiB, its reads got 503 for over a minute, the primary used a whole core,
and no copy was marked as damaged.

**Cause.** After a mismatch, Pebble's `block.ValidateChecksum` searches for the flipped bit. It computes the block's checksum up to 327,680 times, and
cannot be canceled.

**Fix.** A large block's checksum is computed once with Pebble's `Checksummer`, and compared directly.

**What remains.** Blocks of up to 128 KiB still go through Pebble's reader. By my calculation its search then covers at most 43 GB, a few seconds; I
did not measure it.

**Test.** `TestBitFlipInLargeValueDamagesItsCopyPromptly`, which had not ended after 70 s without the fix.

**Cost.** None.
