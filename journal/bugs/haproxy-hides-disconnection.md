# Behind HAProxy, a paused node applied a write that its client had abandoned

**Found by** a model-run test of the clients and connectors. A node paused for 5 s. A client's `_create` timed out after 1 s, its retry on another node got 201, and the document was deleted.
The node then applied the first request, and the document was back.

**Cause.** A node [refuses a write that waited unread](abandoned-create-returns.md) once its client has gone. `deploy/haproxy.cfg` kept the node's connection open, so only the request's `timeout` limited that. nginx closes it.

**Fix.** `option abortonclose`. That alone was wrong: HAProxy then sent its own 400 to a client that had closed only its sending side, although the write may have been applied. Such a 400 now becomes a 500.

**Test.** `TestLoadBalancersForwardADisconnection` failed without either line. The first case passes.

**Cost.** A client that half-closes its connection gets no result through HAProxy, as with nginx.
