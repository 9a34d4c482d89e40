# After a few seconds with a full disk, a shard cannot replace its log copy until the whole rebuild ends (open)

**Found by** a model-run test. `tests/knownbugs/testdata/followup/full-disk-drops-log-copy-history/repro.py` is expected to fail. No fix has been tried yet.

**Cause:** `Log.getExpiryDelay` (`internal/wal/retention.go`) ignores the pin of `pinLogStart` (`internal/node/catch_up.go`) while the log exceeds its space. `log_start` never changes, so the primary can no longer supply any later log copy.

**Steps**

1. Kill two of a shard's three nodes. Write 3 MB with a log copy, while a rebuild of about two minutes runs.
2. Keep the primary's disk below its watermark for 4 s, with another file. Delete that file. Writes work again.
3. Kill the log copy's node. A spare node is running.

**Expected:** another log copy takes over within seconds.

**Got:** writes still fail after 30 s, and `status` says "waits for n4 to catch up".

**Repeated:** 5 of 5 runs.

**Control:** without step 2, writes resume within 0.1 s.

**Suggested fix:** keep the pinned entries while the disk is only below its watermark, since writes are refused then. If they are gone, commit a new `log_start`, and release the base copies that cannot reach it.
