# The tail raised the retention, and did not report the documents that had expired meanwhile

**Found by** a model-run test of the standby site. The command exited with 0 and closed the tail, and the failback would have deleted the only copy of 20 documents.

**Cause.** The promoted index expires documents by the retention that it has, and the tail reads only unsent changes.

**Fix.** If a document can have been due at the raise, the promotion records that. Each recovery then fails as for a gap, and leaves the tail pending.
The documents are not copied: a tombstone expires too, so that could revive deletions. Pausing all expiry while a tail is pending was dropped, because it fills the disks during a long outage.

**Test.** `TestTailStaysPendingIfDocumentsHaveExpiredBeforeItRaisesTheRetention`.
