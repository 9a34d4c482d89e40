# New documents of a restored index expired early after an election

**Found by** a model-run test of the fixes. It is a regression of the [fix that keeps the ages in a snapshot](snapshot-without-retention-loses-ages.md), and was never released.
An index without its former retention was restored, and the controller restarted. Then 2,000 documents were written, and the retention was set to 20 s. At an age of 3.7 s, 1,900 were gone.

**Cause.** A restore's age pause started at the leader's reading of the retention clock, which can be a minute ahead of the committed clock. The next leader starts from the committed clock.
A partition that was closed by size then got a stamp before the start of the pause, and the difference counted as its age. The earlier fix kept that pause open until the next retention, which used to reset the ages.

**Fix.** The control plane lowers a restore's reading to the committed clock. Any reading gives the restored partitions their ages, because the pause starts at the same one.

**Elsewhere.** The pause of a removal already starts at the committed clock. The pause of every other restore had the same start, and is corrected too.

**Test.** `TestRestoreAheadOfTheCommittedClockAgesNoDocument` failed without the fix. The finder's script passes.

**Cost.** None. The state machine changes only from cluster version 4 on.

**Before `finalize-upgrade`** the same cause needed [a second fix](unfinalized-restore-expires-early.md).
