# recover-cluster calls moved copies missing

**Found by** a model-run test of the fixes.

**Severity.** Low: a false alarm. Nothing is served until the operator passes `--accept-data-loss`, after which all 500 documents are readable.

**Trigger.** All processes crash 0.15 s after a move completes, and the controller loses its disk. Every node returns intact.

**Effect.** The command exits with "the in-sync copy on node n1 is missing", and advises starting missing nodes, of which there are none.

**Cause.** Probably the source deletes its copy before any node has saved the state that unlists it. `recoverShard` then reports the saved member as missing.

**Releases.** `99148f8` has it too. journal/test-of-identity-fixes.md lists it as a lead.

**Open.** No fix has been tried yet. `tests/knownbugs/testdata/operator/recovery-refuses-after-move/repro.py` is expected to fail.
