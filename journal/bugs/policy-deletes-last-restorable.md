# A policy deleted the last restorable snapshot

A model-run test of backups found it. After one flipped bit in a shared file, 14 snapshots said `SUCCESS` and the only restorable one was deleted.

**Cause.** A snapshot reads back only a sample of its files, but the policy took `SUCCESS` for proof.

**Fix.** Before a deletion, the nodes read back the files that the next kept snapshot of each index has and the expired one lacks. Shared files need
no check, since their damage affects both. If no later snapshot passes, the expired one stays, and the bad file is marked for the next upload. Reading
whole snapshots was rejected for its cost, and reading on the coordinator alone would not scale.

**Test.** `TestPolicyDeletesOnlyOnProof/corrupt_successor`. It failed on the commit before the fix.

**Cost.** Each uploaded file is downloaded about once more, and other deletions in the repository wait meanwhile. This was not measured. A kept
snapshot is logged, but is no problem in `status`. The operation `check_successor` is new; the coordinator does the work of nodes that refuse it.
