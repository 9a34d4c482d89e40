# A replaced unreadable file did not repair earlier snapshots

A model-run test of backups found it, with a 500 or 403 for one file.

**Cause.** A restore prefers a replacement only to a file that is marked as bad, and only corruption caused that mark.

**Fix.** A snapshot marks every file that it cannot read back.

**Test.** `TestReplacementOfUnreadableFileRepairsEarlierSnapshot`. It failed without the fix.

**Cost.** One empty object per such file.
