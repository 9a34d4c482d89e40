# One slow upload blocked a snapshot to another repository

A model-run test of the backup fixes found it. A shard with 32 MB of buffered writes waited for a throttled one with 4 MB. On `99148f8` it did not.

**Cause.** An upload always reserved twice its write buffers, of 64 MiB.

**Fix.** It first tries to reserve their actual size.

**Test.** An added case of `TestUploadsWaitForPinnedMemory`. It failed without the fix.

**Cost.** None. [A later fix](large-write-buffers-serialize-uploads.md) gave each location its own 64 MiB.
