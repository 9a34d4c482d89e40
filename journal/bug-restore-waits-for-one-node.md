# One node without S3 access keeps half of a restore red, with "No problems."

**Found by** a model-run test of the operator's tools, on `99148f8`.

**Trigger:** During a restore, one node's connections to S3 are refused. The script gives it a closed loopback port as its endpoint.

**Effect:** 6 of 12 shards are still unavailable after 90 s, although two nodes of each can read the repository. `status` says red and "No problems.", and names neither the node nor the error. By the code, the error appears after 30 minutes, and the copy is never replaced. In one run, draining and stopping that node let the restore finish.

**Cause (from reading the code):** A shard's restore ends only when every member has loaded it (`core/replication/backup.go`), and a live member that cannot load is never removed. `restoreCopy` reports nothing before `outageTimeout`, and `status` lists no problem for restoring shards.

**Repeated:** 3 of 3; the control exits 0.

**Open.** No fix has been tried yet. `tests/knownbugs/testdata/operations/restore-waits-for-one-node/repro.py` is expected to fail.
