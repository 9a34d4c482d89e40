# An erased document stayed in `log/*.damaged`

**Found by** a model-run test of the operator's tools. A node started with a missing manifest and another copy's corrupt log record. The manifest was put back, and a later `_forcemerge` answered `"failed":0` while the file kept a deleted document.

**Cause.** A start that finds log damage saves the records of every damaged copy, also of one that lacks only its manifest. The file was removed only with the copy. By the code, it would also have kept a later damage of that copy from being saved.

**Fix.** A start removes the file of each copy whose log it recovers intact.

**Not chosen.** Saving nothing for a copy without a manifest, because its records may be corrupt too.

**Test.** `TestSavedRecordsAreRemovedWhenTheCopyReturns` fails without the fix.

**Cost.** One directory sync per such file.
