# A promotion committed earlier entries through a controller that lacked it

**Found by** the simulator, at seed 23474 of 200,000. It was not reproduced on real processes.

**How it showed.** Two voters became three. The leader returned with an old disk, and the other old voter was elected without a committed entry.

**Cause.** [The recovery](bug-old-controller-disk-after-membership-change.md) ignores the position of a controller that is no voter in its own log, on the argument that it never holds a committed
entry alone. That was false. Once the leader has appended a promotion, a response that is still in flight from the new voter commits the entries before it.

**Fix.** `delayNonVoterResponse` keeps a non-voter's response from Raft until its entries are committed without it. If the promotion is appended meanwhile, it first sends the entries through the promotion.

**Not chosen.** Using that controller's position in the recovery is safe, but it cannot be elected, so nobody would be. Failing the call instead of extending it would never reach a promotion that is more than one batch ahead.

**Tests.** Seed 23474 fails without the rule, but the simulator has only a model of Raft. `TestResponseOfNonVoterWaitsForTheCommit` and `TestAppendIsExtendedThroughThePromotion` test the two halves
of the real code. They call new functions, and no test has the race itself.

**Cost.** A non-voter's next append can start up to 5 ms after the commit.
