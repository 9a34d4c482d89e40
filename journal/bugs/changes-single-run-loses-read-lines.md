# A reader that fails after the last line of `syncset changes` loses what it holds (open)

**Found by** a model-run test of the imports. It is what remains of [an earlier bug](changes-lose-lines-of-killed-reader.md). `tests/knownbugs/testdata/imports/changes-single-run-loses-read-lines/repro.py` is expected to fail.

**Tried.** `--follow` refuses a pipe, and a single run saves its cursor only once the pipe is empty and still has a reader.

**Cause.** The reader waits for the end of the pipe, so the writer has exited before the reader's result exists. Only a refusal of every pipe closes this, and that breaks each program that captures one run's output.
