# An export accepted a changed cursor file

**Found by** a model-run test of aliases and the migration. A position of `null` counted as zero, and repeated documents. A raised position would have omitted some.

**Cause.** The cursor had a checksum of the output, but none of its own content.

**Fix.** It has one. A cursor of release 0.5.0, which lacks it, is accepted if its positions are numbers.

**Test.** `TestExportRefusesAChangedCursor` fails without the fix.

**Cost.** None.
