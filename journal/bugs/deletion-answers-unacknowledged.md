# An index deletion answered `"acknowledged": false`

**Found by** the audit of an upgrade under faults, before the change was released. Two deletions of indices without aliases got 200 with `false`

**Cause.** The new wait for witnesses began after any change of the index list, also at cluster version 5, and its timeout had an answer that a client cannot repeat

**Fix.** It waits only from version 6 on, and a timeout gives the documented 500

**Test.** `TestDeletionSucceedsOnlyAsAcknowledged` fails without the fix
