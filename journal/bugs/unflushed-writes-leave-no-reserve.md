# A node that could not flush its write buffers kept no startup reserve

**Found by** a model-run test of the fixes, first with 800 copies on ext4 and then with one on tmpfs. [The fix for repeated starts](repeated-starts-exhaust-reserve.md) misses it, and `eb98209` has it too.
Another program took every free byte, also those of the flush reserve, while 22 MB were unflushed. The second or third start exited with `no space left on device`.

**Cause.** The node leaves the size of its write buffers free before it takes the reserve back. That is more than the start has freed, so the other program gets it all.

**Attempt.** A build that ignores the buffers kept about 4 MiB through three starts. It was not kept: it left 2 MiB instead of 4 MiB for the flush before an expiry, and would take the space of a flush that lasts over a second.
With either build, a shorter retention did not free that disk within 30 s.

**Fix.** In [the allocator](../disk-space.md), a flush has a claim to the free space only until it has failed for lack of space. The reserve then takes it back, or half of it while an expiry is unflushed.
Over ten starts it fell from 4,096 to 3,952 KiB, since each start adds a log segment that only a flush can release. A shorter retention could not free a disk that had no space for that flush, until [flushes omitted expired documents](postings-flush-never-fits.md).

**Test.** `TestStartsWithBuffersThatDoNotFitKeepTheReserve`, which needs root, and `TestStartupReserveYieldsOnlyToAFlushThatCanSucceed`. The first failed without the fix.
