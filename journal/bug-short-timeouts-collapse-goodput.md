# Clients with short timeouts collapse the goodput of an overloaded cluster

**State: open.** `tests/knownbugs/testdata/gaps/short-timeouts-collapse-goodput` reproduces it.

`syncset scenario overload --nodes 3 --request-timeout 300ms` offers twice the capacity over 12,000 connections. On three cores of a busy machine, the capacity was 36,710 operations per second,
and about 1,500 per second were served. The target is 70%. Release 0.4.0 served 2,210 of 17,990 in another run.

## Cause

The three nodes were fully busy. The rest was read from the code, and not profiled.

1. A client that times out reconnects, so nearly every request is the first of its connection. Those wait for a connection permit in order of arrival.
2. That wait exceeds 300 ms, so each request is parsed and executed after its client has left. Up to 40,000 of them arrive per second, which is more than the capacity.
3. The generator's health checks wait in the same queue. When one fails, all clients of that node close their connections.

[The scheduler](fair-scheduler.md) drops abandoned requests and then serves the newest first, and keeps all of the goodput in its model. **That did not help here,** because the wait precedes it.

## What a fix probably needs

- Connection permits that go to the newest connection first, as TLS handshakes do.
- Closing a waiting connection that its client has closed, without parsing its request.
- Few new connections while the requests of established ones wait for permits, and still a way for health checks to pass.
