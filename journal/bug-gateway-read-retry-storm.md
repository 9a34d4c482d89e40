# One export through a gateway congests its link with repeated replies, and never finishes

**Found by** a model-run test of the clients and connectors, on `99148f8`.

**Trigger:** The read results in flight to a gateway need more than about 1 s on its link. The script runs one `syncset export` of 62 MB in 8 shards over a loss-free link of 100 Mbit/s.

**Effect:** The link stays saturated (437 MB in 35 s), and the export exits with 1: 503 "shard did not become readable", in a healthy cluster. Small writes through the same gateway
wait up to 8 s, and some get 500.

**Cause:** `internal/core/forwarding/forwarder.go` `Tick` abandons a read after `AttemptTimeout` (1 s, then doubled), whatever the size of its reply, and sends it again. `HandleAttemptReply` discards
the complete reply of an abandoned attempt, although a read's is still valid. The primary has meanwhile sent the page again. Each repetition lengthens the queue, so later attempts time out too, and the client's retry starts at 1 s again.
`congestedQueueSize` (16 MiB per node) is larger than the link carries within the timeout.

**Control** (`--control`, exit status 0): the same export over a link of the same rate, directly from a node: 5 s, 65 MB, and writes within 0.2 s.

**Repeated:** 3 of 3, one of them with the default `--retry-timeout` (1,629 MB sent in 130 s); the control passed 2 of 2. `syncset changes` also fails at 20 Mbit/s, and at 100 Mbit/s had not finished 40 MB after 100 s.
Four concurrent exports from three nodes at 1 Gbit/s passed.

**Variants** (with `--retry-timeout 30s`):
- More nodes make it worse. With `NODE_COUNT=8`, one export fails at `RATE=250mbit` (1 run), and 5 of 6 concurrent exports failed at `RATE=1gbit EXPORT_COUNT=6` (4,381 MB sent for 372 MB).
- Without a gateway: with 100 Mbit/s into the node that serves the export, it fails too. That node's copies are removed and added dozens of times, and its primaries are replaced (2 of 2; without a control).

**Open.** No fix has been tried yet. `tests/knownbugs/testdata/connectors/gateway-read-retry-storm/repro.py` is expected to fail.
