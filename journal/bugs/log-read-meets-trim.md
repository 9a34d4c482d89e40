# A read of the log ended early when a segment was trimmed beside it

**Found by** `TestCrashAtEveryFileOperation`, once, under `-race` on a busy machine. Recovery returned 14 entries, and the following `Read` only one. That looked like a loss, because `overwriteOldBytes` was new and writes into closed segments after a recovery.

**Cause.** `Read` takes a snapshot of the index, and reads the files without the lock. One second after a start, the log repeats a stalled copy's entries at its end, and trims the old segments in quick succession.
A read that had its first entries, and then found the next segment renamed, returned those entries. Only a read without any entry was repeated.

**Effect.** None for users. Both callers continue after the last entry, and a record holds whole atomic groups. But `Read` promised more than it returned, and the test could fail.

**Wrong guesses.** Six injected delays of 2 ms to 3 s did not reproduce it, and the right hypothesis was nearly discarded. They came before the first file was read, so either no segment or all were trimmed, and the second attempt covered that.
26 more runs under load passed too. What worked was to shorten `flushTimeout` to 1 ms, which moves the trimming into the read: 13 short reads in two runs of the test. An immediate second read returned every entry each time.

**Fix.** `Read` repeats its attempt while a segment of its snapshot has left the log. With the short timeout, four runs had no short read.

**A regression of the fix.** Its first version dropped the second attempt of a read without any entry. One transient I/O error then made the entries count as trimmed, which costs a follower a rebuild, and marks a log copy damaged while a candidate fetches from it.
That attempt is back, and `TestReadIsRepeatedOnceAfterAnError` fails without it.

**Tests.** `TestReadFindsEntriesThatAreRepeatedWhileItRuns` holds a read between two segments until the second is trimmed, and fails without the fix.
The crash test now reads each image again after `overwriteOldBytes` has run, where it had only raced with it. That check fails if the overwrite starts two blocks early.
