# A policy without conditions kept every failed snapshot

A model-run test of backups found it. Nine failed snapshots stayed after a success, although the manual promised at most eight, and only until one completes.

**Cause.** `ListExpiredIDs` returned early without `max_age` and `max_count`.

**First fix.** It applied only the bound of eight, because a case of `TestListExpiredIDs` required such a policy to keep its failed snapshots. That case contradicted the manual.

**Fix.** A complete snapshot expires the earlier failed ones of its policy, with or without conditions. They cannot be restored. One with a corrupt or unreadable record stays.

**Test.** `TestListExpiredIDs`, whose case now expects the deletion.

**Cost.** None.
