# A moved node exited after an outage of the controllers

**Found by** a model-labelled review, and then reproduced. A node started at a new address right after an election, and was refused temporarily. The controller was then down for 6 s.
At its return the node exited with 1, and called its only directory a copy.

**Cause.** The 5 s for which a node retries ran from its first refusal, also while there was no leader. Each new leader refuses a moved node for up to 2 s.

**Fix.** The 5 s start again with each term, and after 3 s without a refusal, which covers a paused leader.

**Test.** `TestRefusalTimeoutRestartsAfterAnOutageOrElection`, seen to fail without the fix.

**Cost.** While leaders change more often than every 5 s, a real copy keeps asking and is refused, instead of exiting.
