# HAProxy answered 503 to a part of a very large burst

**Found by** a model-run test of the fixes. [The fix for closed connections](haproxy-closes-instead-of-500.md) caused it.

**How it showed.** Of 6,400 simultaneous requests, 47 got 503 with four threads, and 1,958 with one. 4,000 passed.

**Cause.** Each request opened a connection to an abstract socket, which is refused once `net.core.somaxconn` (4,096) connections wait. With that limit at 64, 523 of 600 requests fail.

**Failed attempts.** `retries 30` and `retries 1000` changed nothing. A TCP connection on loopback with `timeout connect 10s` served all 600, but with 1 s it closed 196 client connections without a response, which
is the earlier bug's symptom. It also needs a fixed port, and an ephemeral one for each request in flight.

**Fix.** The local connections rotate through 16 abstract sockets, whose queues together hold 65,536, more than the 50,000 clients. A system with a lower `net.core.somaxconn` than the default of Linux 5.4 holds fewer.

**Test.** `TestHAProxyServesABurstAboveTheBacklogOfOneSocket` fails without the fix.

**Cost.** A longer configuration file.
