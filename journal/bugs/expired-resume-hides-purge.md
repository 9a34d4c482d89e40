# The `resume_cursor` of `expired` hid a purge

**Found by** a model-run test of the clients. A consumer resumed after `expired`, and missed a deletion that was purged in between, without another
410.

**Cause.** One `IgnoredSeqNo` accepted both kinds of removal.

**Fix.** The cursor also keeps the `seq_no` through which it has accepted purges. The process that serves the client compares it with the purge
horizon in each result, so primaries and messages are unchanged. A rewind after a restore keeps it. One bit would not do: a reader may have accepted a
purge before the expiry.

**Test.** `TestResumeCursorOfAnExpiryIsRefusedAfterAPurge`, which I saw fail without the fix.

**Cost.** A few trailing bytes in such a cursor. A process of `99148f8` ignores and drops them, and so still has the bug.
