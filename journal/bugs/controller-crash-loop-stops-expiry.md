# A controller in a crash loop stopped all expiry

**Found by** a model-run test of the core. One follower of five restarted every 0.7 s. The cluster had a leader 97% of the time, but a document with a retention of 64 s still existed after 103 s.

**Cause.** Each restart of a controller starts an election. A leader starts from the committed retention clock, and ticked only after a 64th of the retention, or a minute. Shorter leaderships committed nothing.

**Fix.** A leader that inherits a running clock ticks every 100 ms at first, and then once per sixteenth of its time as leader, up to the usual interval. The document now expires after 72 s.

**Not chosen.** Doubling the interval would lose up to half of each leadership. A first version also ticked early when the first retention was set, which only moved the first partition's close.

**Elsewhere.** The rebuild delay is already inherited across elections.

**Test.** `TestShortLeadershipCommitsMostOfItsTime` failed without the fix.

**Cost.** With a long retention, about 110 more small Raft entries in the 16 minutes after an election. Each election still loses up to 100 ms or a sixteenth of the leadership, at most one usual interval, which only delays expiry.
