# `syncset changes` kept its cursor and lost its output

**Found by** a model-run test of power losses, on a file system that forgets whatever POSIX allows. With the cursor and a new output file in different
directories, a power loss removed the output. The next run skipped its 100 changes.

**Cause.** The shell creates the output file, and nothing synced its directory.

**Fix.** Before it saves its first cursor, the command finds the output's path in `/proc/self/fd`, and syncs that directory and its ancestors.
It cannot do so without `/proc`, or if it may not read the directory; it then syncs only the file, as before.

**Test.** `TestCursorIsSavedAfterTheDirectoryOfTheOutput`, which I saw fail without the fix.

**Cost.** A few directory syncs per run.
