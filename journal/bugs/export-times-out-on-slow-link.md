# An export over a slow link fails, although bytes arrive throughout

**Found by** a model-run test of the clients and connectors, on `99148f8`.

**Trigger:** Export 70 MB in 9 shards directly from a node, over a loss-free link of 3 Mbit/s.

**Effect:** Exit status 1, "Client.Timeout ... while reading body". 2 of 2 runs at 3 Mbit/s, and 2 of 3 at 5 Mbit/s.

**Cause:** `internal/tools/transfer/export.go` reads 8 pages of up to 8 MiB concurrently, and each must arrive within `attemptTimeout` (1 min). They share the link, time out together, and restart together with the same size. One page alone would take 21 s.

**Control** (`--control`, exit status 0): 20 Mbit/s.

**Failed attempt.** A timeout that restarts with each received byte. The node also ends a response after one minute, as a guard against slow readers, so the pages still never arrived.

**Fix.** When the headers of a page arrive but its body times out, the export asks for pages an eighth as large. A node that does not answer or closes the connection changes no size.

**Elsewhere.** An import's batches have 1 MiB, and `--concurrency` sets their number.

**Test.** `TestExportShrinksPagesThatDoNotArriveInTime` fails without the fix.

**Cost.** Each reduction takes a minute, and pages do not grow again during that export.
