# A cursor of lost entries was accepted after a second term

**Found by** a model-labelled review, and reproduced by a model-run test. After a silent loss and another restart, a cursor got 200 and skipped 19
documents.

**Cause.** A primary knew only where its own term began. Earlier terms were known only from the log, which is trimmed.

**Fix.** The summary keeps the first entry of each of the last 128 terms. A cursor is refused if a later term than its own starts at or before its
position. Each element is a fact about the log, so a list with gaps never refuses a valid cursor.

Terms that only an earlier release has applied, and those before the last 128, are still checked only by the log.

**Test.** The last step of `TestCursorOfALostEntryIsRefused`, which I saw fail without the fix.

**Cost.** An optional `TermStarts` in the JSON of a manifest, of up to about 5 KB. Earlier releases ignore it.

**A changed test.** The new check also refuses the cursor in the scenario `feed_after_data_loss`, and so hid the mutation that keeps the history id.
That mutation now runs a copy of the scenario at cluster version 2, where only the history id protects a cursor.
