# A power loss removed the output of `syncset certs`

**Found by** a model-run test of power losses, on a file system that forgets whatever POSIX allows. The command exited with 0, and after the
power loss none of its five files existed, the key of the new CA included.

**Cause.** `writeNewFile` synced each file, and no directory.

**Fix.** It calls `datadir.Sync`, which [covers the ancestors too](data-directory-parent-not-synced.md). The CA is durable before a certificate of it is written.

**Test.** `TestCreatedDirectoriesAreSynced`. Without the fix it names four directories that were not synced.

**Cost.** A few directory syncs per file.
