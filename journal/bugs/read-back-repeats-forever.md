# A policy read back forever and deleted nothing

A model-run test of the backup fixes found it. It needed only a frequent policy in another repository. `99148f8` has no read-back.

**Cause.** Any deletion in the cluster refuses a policy's pending one, and the retry repeated the whole read-back.

**Fix.** The retries of one deletion remember the read-backs that have passed.

**Test.** `TestRefusedDeletionRepeatsNoReadBack`. It failed without the stored results.

**Cost.** None known.
