# No document expires while every barrier takes over two failure timeouts

**Found by** a model-run test of the fixes. It is open, and a consequence of [the fix for expiry after a removed retention](bug-lagging-primary-expires-after-removal.md).
A proxy delayed the traffic between the nodes and the controller by 0.7 s in each direction. A document with a retention of 10 s was still there after 35 s. On `83201bd`, it expired after 12 s.
With 0.3 s it expires, and also if every fsync of the controllers takes 0.8 s. Nothing is lost.

**Cause.** An expiry discards a barrier that is older than two failure timeouts (1.2 s), because its reply may have waited behind a partition.

**Why it is not fixed.** A node cannot distinguish a slow reply from one that predates a removal of the retention, so a longer limit widens the earlier bug, which lost documents.
At this delay `status` already reports that no leader is reachable, and expiry is documented to stop then. A larger `--failure-timeout` raises the limit.
