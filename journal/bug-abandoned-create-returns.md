# A create that was abandoned at a paused node brings back a deleted document

**Found by** a model-run test of known faults, on `99148f8`.

- **Cause:** The request waits in the paused node's socket buffer, and its `timeout` starts when the node reads it. Attempts are fenced only per sender (`core/replication/write.go` `HandleAttempt`).
- **Steps:** SIGSTOP a node, send it 10 creates with `timeout=1s`, and close the connections after 2 s. Create and delete the documents through another node. SIGCONT 3 s later.
- **Expected:** A user would expect 0 documents.
- **Got:** All 10 exist again, also if the connections were reset.
- **Repeated:** 4 of 4.
- **Control:** Without the first attempt: 0 documents.

**Open.** No fix has been tried yet. `tests/knownbugs/testdata/known/abandoned-create-returns/repro.py` is expected to fail.
