# Removing an index gives the writes in flight an immediate 500, without any fault (open)

**Found by** a model-run test. `tests/knownbugs/testdata/core/index-removal-gives-early-500/repro.py` is expected to fail. No fix has been tried yet.

**Cause.** When a new state lacks the shard, `redirectCalls` (`internal/core/forwarding/forwarder.go`) abandons the attempt in flight, which puts its
batch in doubt. `sendAttempt` (`call.go`) then fails the call at once, and ignores the primary's reply, which is on its way.

### Steps

1. Write to `scans-N` through a gateway, with generated ids and `timeout=30s`.
2. Block the index's writes, and wait for the acknowledgement.
3. Send one `_aliases` request that removes the index and gives its name to a new index.

**Expected.** Each write gets 403 from the old index, or 201 from the new one.

**Got.** Some get 500 `write_outcome_unknown_exception` after 15 to 30 ms, although the block guarantees that they were not applied. A client must
not repeat such a write, because it is not idempotent. A plain `DELETE` of an index has the same effect on writes that would create it again.

**Repeated.** 3 of 3 runs, in 25 of their 45 swaps.

**Control.** `--control` moves an alias from the blocked index, and removes none: 0 of 30 swaps.

**Suggested fix.** Keep an attempt in flight when its shard is deleted, and wait for the reply until the deadline. A refusal then proves "not applied",
and the write can follow the new name.
