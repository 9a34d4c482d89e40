# A failover together with an election promotes the copies without postings, and they keep their role (open)

**Found by** a model-run test. `tests/knownbugs/testdata/followups/election-promotes-unbuilt-node/repro.py` is expected to fail. No fix has been tried yet.

**Cause:** 168d8e9c. A new leader has no disk reports for up to a second, so `mayLackPostings` holds for every member, and the load decides. That prefers the building node, which leads nothing.
Nothing hands such a primary off afterwards. The loss of a host or a rack that has the leader always takes this path.

**Steps:** With three controllers, let n3 build a secondary index that n1 and n2 have. Kill the leader and n1 together, and search by that index.

**Expected:** n2 takes the primaries of n1.

**Got:** n3 takes all three, and every search gets 503 until it has built them: 11 s for 400 MB, and hours at the target's size.

**Repeated:** 3 of 3.

**Control:** If a follower is killed with n1, no search fails.

**a0859184:** Fails from the node's return on. This is a gap in the fix, and no regression.

**Suggested fix:** Put the fact in the seal's reply, or send a disk report at the start of each session. Also hand off a primary that lacks postings if a member has had them since before its promotion.
