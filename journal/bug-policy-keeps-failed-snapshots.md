# A policy without conditions kept every failed snapshot

A model-run test of backups found it. Nine failed snapshots stayed, although the manual promised at most eight.

**Cause.** `ListExpiredIDs` returned early without `max_age` and `max_count`.

**Fix.** The bound of eight always applies. The finder's script also expects none to stay after a success, and still fails: an existing test requires
such a policy to keep them.

**Test.** `TestListExpiredIDs`. It failed on the commit before the fix.

**Cost.** None.

**Expected to fail.** `tests/knownbugs/testdata/backup/policy-keeps-failed-snapshots/repro.py` shows what remains.
