# A restarted replicator copied nothing while the source had no leader

**Found by** a model-run trial of the manual. It copied none of 20 acknowledged documents in 45 s.

**Cause.** It first read the index's settings with a request that needs the control plane.

**Fix.** If that request fails, it reads the node's own state. The feed still checks the index's uuid, and the lag advances only with a current read of the metadata.

**Test.** `TestReplicatorStartsWhileItsSourceHasNoLeader` failed without the fix.
