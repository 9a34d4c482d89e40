# HAProxy refused every request while its nodes served

**Found by** a model-run test of the clients. The three nodes of `deploy/haproxy.cfg` lost only their link to the controllers. HAProxy refused 20 of 20 writes, and the nodes accepted 20 of 20.

**Cause.** The nodes learned from a fourth that they were listed as down, so `/_syncset/ready` returned 503, and the configuration had no fallback.

**Fix.** Each node is also an unchecked backup server, as in `deploy/nginx.conf`. HAProxy uses those only if no node is ready. The readiness check is unchanged, so that a ready node is still preferred.

**Test.** `TestHAProxyUsesItsNodesIfNoneIsReady`, seen to fail without the fix.

**Cost.** While no node is ready, a request can wait for a node or for four connection attempts, instead of getting 503 at once.
