# HAProxy answers 503 to a part of a very large burst

**Found by** a model-run test of the fixes. [The fix for closed connections](bug-haproxy-closes-instead-of-500.md) caused it, and stays, because that bug stored writes twice. This 503 is true, and safe to retry.

**How it shows.** Of 6,400 simultaneous requests, 47 got 503 with four threads, and 1,958 with one. 4,000 passed.

**Cause.** Each request opens a connection to an abstract socket, which is refused once `net.core.somaxconn` (4,096) connections wait. With that limit at 64, 523 of 600 requests fail.

**Attempts.** `retries 30` and `retries 1000` changed nothing. A TCP connection on loopback with `timeout connect 10s` served all 600, but with 1 s it closed 196 client connections without a response, which
is the earlier bug's symptom. It also needs a fixed port, and an ephemeral one for each request in flight.

**Open.** `tests/knownbugs/testdata/connectors/haproxy-burst-gets-503/repro.py` is expected to fail.
