# `syncset changes` into `syncset import` lost changes at a stop

**Found by** a model-run test of the API and the import, on real processes.

**How it showed.** The pipeline was stopped with SIGTERM after 5 s. None of 500 changes was stored, and the next run skipped them.

**Cause.** The import held its batches until they were full, and exited at once on a signal, while `changes` had saved its cursor.

**Fix.** A batch is sent after at most a second, and after a signal the import continues until its pipe ends, for up to 10 s. A pipe has no acknowledgements, so a reader that gets SIGKILL, or that fails, still loses what it holds. That part is open, and the manual says to use a file.

**Test.** `TestLineIsSentWhileTheInputStaysOpen` and `TestImportDrainsItsPipeAfterASignal`.
