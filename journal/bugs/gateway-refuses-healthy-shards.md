# Gateways refused healthy shards while the nodes reached no leader

A model-run test with a recorded history cut the nodes off from the controllers. The nodes kept serving, but every request through a gateway got 503.

**Cause.** The leader listed all nodes as down, and only the gateway received that state. A forwarder sent nothing to a primary that is listed as down, although
it still owned its term.

**Fix.** When a call has stalled on such a primary, the forwarder probes it with a read every 100 ms, and sends it attempts for 500 ms after each answer. The
primary still confirms every read and write with its members, so safety does not depend on the probe. Sending writes without a probe would turn the certain
refusals of a dead shard into unknown outcomes. A leader that alone is unreachable [is also replaced](unreachable-leader-is-never-replaced.md).

**Test.** The simulator's scenario `gateway_uses_primary_listed_as_down` failed without the fix. It also checks the certain refusal.

**Cost and limits.** A request to an idle shard in that state waits for a probe. The gateway's health still follows the leader's state, and is red. No format or
message changes.
