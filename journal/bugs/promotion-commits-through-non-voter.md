# A promotion committed earlier entries through a controller that lacked it

**Found by** the simulator, at seed 23474 of 200,000. It was not reproduced on real processes.

**How it showed.** Two voters became three. The leader returned with an old disk, and the other old voter was elected without a committed entry.

**Cause.** [The recovery](old-controller-disk-after-membership-change.md) ignores the position of a controller that is no voter in its own log, on the argument that it never holds a committed
entry alone. That was false. Once the leader has appended a promotion, a response that is still in flight from the new voter commits the entries before it.

**Fix.** `delayNonVoterResponse` keeps a non-voter's response from Raft until its entries are committed without it. If the promotion is appended meanwhile, it first sends the entries through the promotion.

**Not chosen.** Using that controller's position in the recovery is safe, but it cannot be elected, so nobody would be. Failing the call instead of extending it would never reach a promotion that is more than one batch ahead.

**Tests.** Seed 23474 fails without the rule, but the simulator has only a model of Raft. `TestResponseOfNonVoterWaitsForTheCommit` and `TestAppendIsExtendedThroughThePromotion` test the two halves
of the real code. `TestLateResponseOfANewVoterCommitsNothingWithoutItsPromotion` has the race itself on hashicorp/raft, and failed 8 of 8 runs without the fix.
It blocks the non-voter's disk. Holding its replies in a proxy usually caught an earlier, empty append instead.

**Review** (model-labelled, against hashicorp/raft 1.7.2). Raft discards the responses of a non-voter, starts a new voter at index 0, and counts any response that returns after `setConfiguration`.
It stores the promotion before it publishes that configuration, so the wait always finds the entry. Snapshots cover only committed entries, heartbeats carry none, and pipelining is off.
The simulator's rule, that a non-voter's reply counts only for entries committed when it was sent, has the same effect on commits. It models the fix and so cannot test it, and it has no partial batches.

**Cost.** A non-voter's next append can start up to 5 ms after the commit.
