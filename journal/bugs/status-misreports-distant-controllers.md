# Distant controllers were reported as unreachable

**Found by** a model-run test of operations. At a round-trip time of 150 ms, `status --controllers` said "0 of 3 healthy". At 280 ms, `recover-cluster` could not connect.

**Cause.** Commands used the timeouts of the cluster's own processes: 500 ms for a status and 800 ms for a dial. A first call takes four round trips.

**Fix.** Commands that talk to controllers allow 4 s for a dial or a status. `status` allows less if `--timeout` is short.

**Alternatives and other places.** The timeouts between the cluster's processes are unchanged. The TCP handshake keeps its 500 ms, which now bounds the round-trip time.

**Test.** `TestOperatorCommandsTolerateSlowHandshakes` failed without the fix.

**Cost.** With a paused controller, `status --controllers` takes up to 8 s instead of 1 s, and other commands wait 4 s for it instead of 1.5 or 2 s.
