# Import stored one element of a wrapped array

**Found by** a model-run test of the [layout fix](import-layout-detection.md), which caused it. The input began with the line `{"scans":[`, and its first
element had a `NaN`. Import exited with 1, but stored the last element. The released program stored nothing.

**Cause.** Any syntax error in the following lines counted as the end of a truncated first line.

**Fix.** If the first line ends in `{`, `[` or a comma, the second must be valid by itself.

**Test.** A case of `TestOtherLayoutsAreRefusedAndStoreNothing`, which I saw fail without the fix.

**Cost.** JSON Lines with such a first line and an invalid second one are refused whole, as in the release.
