# A rebuild is never relayed around a link that drops large packets

**Found by** a model-run test of the core, on `99148f8`.

**Trigger:** One link, between a primary and a replica, drops packets above 1,400 bytes. The replica's disk is replaced, so it needs a snapshot transfer. No other large frame crosses that link.

**Effect:** Every transfer times out after 10 s, and is repeated on the same link, for the whole test (90 s). With `min_in_sync_copies: 3` all writes get 503, so no append can reveal the fault. With `--default-minimum`, small writes succeed and the shard keeps two copies. If the link drops everything, the rebuild succeeds through the relay.

**Cause (from reading):** `StartSnapshot` (`internal/node/catch_up.go`) takes its route from the link monitor, but uses its own connection and reports no failure to that monitor. The small probes on the mesh connection are answered, so `testPaths` never sends a padded ping.

**Repeated:** 2 of 2, and 2 of 2 with the default minimum (one with an earlier script). **Control:** no drops, 0 of 2; `--drop-all`, 0 of 2 (one with that script).

**Fix.** After a failed transfer, the primary sends the link monitor's padded ping to that node. If it is lost, the monitor finds a relay as for any broken link, and the next transfer uses it.

**Elsewhere.** A catch-up from the log uses the monitored connection.

**Test.** `TestPingOfAnIdlePeerReplacesOnlyABrokenPath` covers the monitor. The call after a failed transfer has no Go test, because a packet filter needs root; the finder's script failed without it, and passed with it.

**Cost.** One ping per failed transfer. The first transfer still waits for its timeout of 10 s.
