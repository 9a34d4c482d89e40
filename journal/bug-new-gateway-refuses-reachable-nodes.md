# A new gateway reports ready while it may dial no node

**Found by** a model-run test of the fixes.

**Severity:** low: 503 until the partition ends, with recovery within 0.3 s. The journal of 84ce4ba names this cost, but not the readiness.

**Promise:** none strictly; `/_syncset/ready` is 200, so a load balancer keeps using the gateway.

**Trigger:** nodes cannot reach the controllers, the leader changes, and a gateway restarts.

**Effect:** that gateway answers 503 to reads and writes that an older gateway serves.

**Cause:** the new leader lists those nodes as unconfirmed.

**Repeated:** 3 of 3 (one with `--one-node`); the control and a14b9e9 pass. On 99148f8 both gateways answer 503 (exit 2).

**Why it is open.** This gateway and its leader see what those of [a cloned cluster](bug-clone-gateway-writes-to-original.md) see: nodes that have never contacted that leader. So it may not dial them. Reporting it as not ready was not built.

**Test.** `tests/knownbugs/testdata/core/new-gateway-refuses-reachable-nodes/repro.py` is expected to fail.
