# Status said that shards serve while `recover-cluster` had stopped every node

**Found by** a model-run test of operations. After a refused `recover-cluster` no document was readable, but `status` said "0 unavailable", readiness was 200, and no shard was red in the metrics.

**Cause.** A stopped node keeps its last state, and answered reports and version probes like a serving one.

**Fix.** It answers the probe with version 0, like an unregistered node, and marks its report. Without a leader, health and metrics count it as down, `status` names it, and its readiness is 503.

**Elsewhere.** The waits for a deletion and for the propagation of a state use the same probe. Version 0 only makes them wait.

**Test.** The stricter `TestRecoverClusterNamesMissingNode` failed without the fix.

**Cost.** One optional JSON field in reports. A load balancer drops the stopped nodes, so `status` needs a node's own URL. A stopped node of `99148f8` still looks as if it served.
