# Of two import lines with one id, the later could win

**Found by** a model-run test of known faults.

**How it showed.** If the first of two lines had a line break in its document, the second was stored.

**Cause.** `writeBatch` sent all lines that fit a `_bulk` before those that need a request of their own.

**Fix.** It sends consecutive runs, in the order of the lines.

**Test.** `TestFirstLineOfAnIDIsStored` fails without the fix.

**Cost.** A file that alternates both kinds of line needs up to twice the requests.
