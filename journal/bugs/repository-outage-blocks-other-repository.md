# An S3 outage blocks snapshots to a healthy repository

**Found by** a model-run test of the operator's tools, on `99148f8`.

**Trigger:** S3 starts to answer 503 during a snapshot with 20 primaries per node. The operator takes a snapshot in an `fs` repository.

**Effect:** The local snapshot of 3,000 small documents takes 324 s.

**Cause:** All repositories share eight upload slots (`internal/backup/transfer.go`), and an upload holds its slot through `partRetry` (5 minutes). Downloads have the same structure.

**Repeated:** 2 of 2; the control exits 0.

**Fix.** Each location has its own slots, for uploads, downloads and read-backs.

**Test.** `TestLocationsShareNoLimit`.

**Cost.** About 16 MiB of buffers per direction for each location in use, instead of once per node.
