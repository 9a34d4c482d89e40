# A clone of a cluster took over a connection of the original

**Found by** a model-run test with copied data directories. 19 of 60 writes that the original acknowledged existed only in the clone.

**Cause.** The clone knew the address of an original node, and dialed it. The handshake compared only the cluster id and the node id, and the new connection
replaced the real peer's.

**Fix.** The handshake already had a random session id. A node now registers it, and the acceptor compares the two. If they differ, it waits up to 2 s for a
newer state, and asks the process at the registered address for its session id. A comparison with the state alone was not built: a node without a leader could
then not accept a restarted peer. Incarnations are equal in both clusters, and prove nothing.

**Tests.** `TestOnlyTheRegisteredProcessOrAddressIsAdmitted`, which fails without the check.

**Cost and limits.** The field `Node.mesh_session_id`, and at times a second handshake after a restart. Not checked: nodes that are registered by an earlier
release, gateways, and snapshot connections.
