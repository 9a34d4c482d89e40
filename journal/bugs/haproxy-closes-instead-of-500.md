# HAProxy closed a kept-alive connection instead of answering 500

**Found by** a model-run test of the clients.

**How it showed.** A node was killed while a write was in flight behind `deploy/haproxy.cfg`. The client's connection closed without a response, and
opensearch-js sent the write again, which stored it twice.

**Cause.** If the server's connection fails during any but the first request of a client connection, HAProxy 2.6 creates no 502. It closes the client's
connection, so that the client resends. The rule that turns 502 into 500 never ran. The project's tests had turned keep-alive off.

**Fix.** The frontend passes each request over a new abstract socket to a second proxy in the same process, for which it is the first request of its connection.
That proxy needs `http-reuse always`, because HAProxy otherwise gives a first request a new TLS connection to the node.

**Not chosen.** `option httpclose` would also make every request a first one, at the price of a TLS handshake per scan.

**Elsewhere.** The same tests pass for nginx with keep-alive.

**Tests.** All load balancer tests now keep their connections. Turning keep-alive on was not enough, and they still passed without the fix: Go reuses a connection
only after the response body is read. With that, `TestLoadBalancersServeAfterEveryNodeFailedARequest` and `TestLoadBalancersAllowLongWaits` fail without the fix.

**Cost.** One local connection and a second HTTP parse per request in HAProxy, not measured. Operators must install the new file.
