# A repository request panicked a node before its registration

**Found by** a model-run test of the operator's tools. After a power cut during an upgrade, 4 of 6 nodes exited.

**Cause.** Peers count a restarted node as alive before it has a cluster state, and the backup service dereferences that state, for example to describe any failure.
Release `99148f8` has the same mistake, and fails the new operations `read_clock` and `check_successor`.

**Fix.** A node waits up to 1 s for its first state, and otherwise refuses the query. That covers every operation. Before cluster version 4, the sender first asks the peer for its state version, and sends nothing to one that has none.

**Rejected.** Skipping nodes with a `MaxClusterVersion` below 4 misses a node that was rolled back and has not registered, and the old operations that fail.
Waiting for version 4 would leave an unfinalized cluster without the majority's clock.

**Tests.** `TestUnregisteredNodeRefusesRepositoryRequests` and `TestUnregisteredPeerGetsNoRepositoryRequestBeforeVersion4`.

**Cost.** One more round trip per repository request until `finalize-upgrade`. A coordinator of `99148f8` can still end a node of that release.
