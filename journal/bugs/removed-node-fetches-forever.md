# A removed node fetched the same state in every poll

**Found by** reading [the polling for states](cut-off-process-serves-deleted-user.md), and confirmed by a model-run test.
A removed node that reached no controller received 10 MB in 15 s, with 20,000 users and no change.

**Cause.** The node never installs a state that ends its registration, so every answer had a newer version than its own.

**Fix.** The exchange remembers the newest version that it has received, and requests only later ones. The node then received 4 KB in 15 s.

**Test.** `TestRemovedNodeFetchesEachVersionOnce` failed without the fix.

**Cost.** None.
