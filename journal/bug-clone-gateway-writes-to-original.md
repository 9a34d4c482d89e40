# A gateway of a clone writes to the original cluster

**Found by** a model-run test of what [an earlier fix](bug-cloned-cluster-loses-writes.md) left open.
A clone's controller and gateway started before the clone's nodes. A deletion through that gateway got 200 and removed the document from the original. With the clone's nodes started first, the original kept it. The test ran without TLS.

**Cause.** The clone's state has the original's cluster id and node addresses until the clone's nodes register. Gateways register no session id, so `admitPeer` admits every gateway.

**Why it is open.** The cluster state has no record of a gateway that a node could compare. No fix was tried.

**Test.** `tests/knownbugs/testdata/gaps/clone-gateway-writes-to-original/repro.py`, which is expected to fail.
