# The migration dropped the document of a later daily index

**Found by** a model-run test of the import fixes. Step 3 counted a line at version 1 of the second day as superseded by version 2 of the first, and `compare` reported no difference

**Cause.** The step had begun to pass `--prefer-higher-version`, which skipped the check that a line is from another index. `compare` also let the highest version win among the indices

**Fix.** For a line without an origin, the flag only lets a tombstone supersede it. `compare` expects the later index's document, unless an earlier one has a higher timestamp

**Test.** `TestMergeOfIndicesDropsNoLineWithAnInternalVersion` and `TestCompareExpectsTheLaterIndexUnlessVersionsAreTimestamps` fail without the fix
