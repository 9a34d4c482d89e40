# A leftover directory displaced a node that had moved with its DNS name

**Found by** a model-run test of the fixes of node identity. Both hosts advertised one address, as with `deploy/node.yaml`. After a leader change the current node exited,
and an index without replicas was green without 83 of 300 documents.

**Cause.** The control plane checks a directory only if its address differs from the registered one.

**Fix.** A starting node asks its advertised address for a handshake, and exits if a process with its node id answers. Refusing an outdated directory at the
registered address was not built, because an old disk must recover without an operator.

**Tests.** `TestStartFailsIfTheNodeRunsAtItsAdvertisedAddress`, seen to fail without the fix.

**Cost and limits.** One connection at each start with `--transport-advertise`, and up to 1 s if that address drops packets. A leftover that starts while the current
node is down or unreachable still counts as an old disk.
