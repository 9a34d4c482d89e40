# Fast writes overran the watermark between two measurements

**Found by** `TestGrowingDataTakesOnlySomeCopiesOffTheOnlyDiskOfARack`, in a CI run and then in 5 of 52 runs on a busy machine. All 12 copies of the small disk left their in-sync sets, instead of a few. No write was lost.

**Cause.** The node measured its disk every 250 ms. In the test, 6 MB arrive in that time, and need space twice: in the log, and in a flush. The watermark there is 8 MiB.
A trace showed 13 MiB free with 3 MiB buffered, and one measurement later 7 MiB free with 9 MiB buffered. That flush could not fit, so the log could not be trimmed, and the copies stalled until their primaries removed them.
With the default watermark of 2 GiB, that takes 4 GB/s, so it needs a small disk or a small `--disk-reserve`.

**Wrong guesses.** First, that the test counted too early. A version that waited for the copies to return showed that they do not: after 30 s, only four were left. That version was dropped, and the test is unchanged.
Second, that the node kept its flush reserve from the blocked flush. The trace showed that it had none.

**Fix.** With less than four watermarks free, and until it refuses writes, the node measures its disk and requests flushes every 25 ms. The reserve files are still adjusted every 250 ms, because a deletion needs that time to use a lent reserve.
The test then passed 70 of 70 runs, 14 at a time.

Writes of more than half a watermark in 25 ms could still overrun it, until [the event loop compared the buffers with the free space](../full-disk.md).
