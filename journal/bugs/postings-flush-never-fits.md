# A flush with postings never fitted, and expiry could not free the disk

**Found by** a model-run test of disk faults (`disks/postings-flush-never-fits`). With a secondary index on an array of 100 values, no flush committed, and writes got 429 even after every document had expired.

**Cause.** The node took the size of the buffers for that of their flush, which the postings exceed several times. A flush also wrote the oldest buffer with that buffer's own state, in which nothing had expired yet.

**Fix.** The node requests a flush by an estimate with the postings: eight times the buffer for a copy's first flush, and then the measured ratio. It refuses writes while a flush lacks space.
That flush then commits all buffers through the latest expiry together, without the expired documents. It keeps an expired key only where an older tombstone could reappear.

**Test.** `TestExpiryUnblocksAFlushThatDoesNotFit`, which failed without the fix.

**Cost.** On a disk with less than 32 times the buffers free, the first flush of a copy with a secondary index comes earlier.
