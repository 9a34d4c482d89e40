# Disconnected writes to an unavailable shard hold the request budget

**Found by** a model-run test of the fixes.

**Severity:** low to medium

**Promise:** Work ends when its client leaves.

**Trigger:** Writes with `timeout=10m` to a shard that refuses writes, then a disconnection. `--pipelined`: `wait_for_active_shards=all`, and a CRLF before the disconnection.

**Effect:** 20 s later, every write to a healthy index gets 429, and the node reports ready.

**Cause:** `Node.Execute` has no cancellation. `WatchDisconnection` ends at the first further byte.

**In `99148f8`:** by reading, yes; ad15073 left this gap.

**Open.** No fix has been tried yet. `tests/knownbugs/testdata/limits/disconnected-writes-to-unavailable-shard/repro.py` is expected to fail.
