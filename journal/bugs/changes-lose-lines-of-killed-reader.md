# `syncset changes` saved a cursor past lines that the reader of its pipe never stored

**Found by** a model-run test of the imports on real processes. [An earlier fix](changes-into-pipe-skips-after-kill.md) had left it open.

**How it showed.** `syncset changes --follow | syncset import -` lost all 100 changes when the import was killed, and the next run exited with 0.

**Cause.** A line counted as delivered once it was in the pipe. A pipe has no acknowledgements, so its writer cannot learn what the reader has stored.

| Option | Verdict |
|---|---|
| Refuse a pipe with `--follow` | Chosen. No use of it is safe, and the manual of 0.5.0 shows only `>>` |
| Refuse every pipe | It breaks each program that captures the output of one run, which can be safe: it keeps the old cursor file until it has stored the lines |
| Without `--follow`, save the cursor once, after the pipe is empty and while it has a reader | Chosen. A reader that fails before it has read the last line loses nothing |
| Let the import refuse changes from a pipe | The cursor has passed them by then |

**Test.** `TestChangesSavesNoCursorPastUnreadLinesOfAPipe`.

**What remains.** Without `--follow`, a reader that fails after it has read the last line still loses what it holds. The writer has ended by then, because the reader waits for that end.

**Cost.** A follower whose output goes to a pipe, a container's log or the journal must append to a file instead. A killed run into a pipe repeats all its changes.
