# Standard error overwrote `export --output /dev/stdout`

**Found by** a model-run test of the fixes. [The fix for redirected files](export-replaces-redirected-file.md) caused it. With `> FILE 2>&1`, the summary replaced the start of the first document, with exit status 0.

**Cause.** The export opened the path again, so the offset of the inherited descriptor stayed 0.

**Fix.** If the descriptor's file is that of standard output or standard error, the export writes to that stream.

**Elsewhere.** `salvage --output` uses the same function. Another descriptor is still opened again for appending, and the command writes nothing else to it.

**Test.** `TestStandardErrorDoesNotOverwriteOutputToTheSameFile` fails without the fix.

**Cost.** None.
