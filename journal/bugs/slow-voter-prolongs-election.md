# A failover took 34 s with three faulty controllers

**Found by** a model-run record under faults. The nodes lost the leader, one follower had syncs of 600 ms, and the other crashed with a node within 0.5 s of taking over.
Writes resumed by themselves after 34 s. Nothing was lost, and `status` named the slow disk.

**Cause.** A vote costs the slow voter three commits, or 3.6 s. The candidate gave up after 300 ms, and doubled that with each attempt. Every failed attempt occupied the slow disk for another 3.6 s.

**Fix.** Requests for votes and their responses carry the sender's measured sync latency. A candidate does not count a pre-vote if its current timeout cannot cover that vote, and gives its next attempt enough time.
Pre-votes write nothing, so that costs one short attempt, and nothing if the fast controllers are a majority. A voter likewise waits for a slow candidate. The doubling stays, for slow networks and disks that have just become slow.

**Result.** Writes resume after 18.9 to 19.3 s in four runs, against 33.2 to 34.2 s in three. No election fails any more. The rest is about 16 commits of 1.2 s on the only disk that can complete a majority:
three votes, two leaders' first entries, and the failover itself. Storing a term and a vote in one commit would save about 7 s, but the Raft library writes them as three separate keys.

**Test.** `TestElectionWithASlowVoterSucceedsWithoutRetries` counts the elections.
