# After an interrupted finalize-upgrade, status implies a rollback that no longer works

**Found by** a model-run test of known faults, on `99148f8`.

- **Cause:** `controller/upgrade.go` `finalizeUpgrade` raises the directories' format versions before it commits the cluster version; `status` does not show that intermediate state.
- **Steps:** Pause a node (controllers' `--failure-timeout 10s`), run `finalize-upgrade --timeout 1s`, restart the answering node and the leader, and resume the node. Roll back a controller and a node.
- **Expected:** The rollback works, or `status` says that it no longer does.
- **Got:** Version 3 features get 400, and `status` says "Run `syncset finalize-upgrade` ...; a rollback is then impossible". Both rolled-back processes exit: format version 3, expected 1 to 2. Upgrading again and repeating the command worked, and nothing was lost.
- **Repeated:** 3 of 3.
- **Control:** Without the command both roll back.
- **Notes:** If only the command timed out, the cluster completed the finalization by itself (1 run).

**Fix.** The intermediate state no longer lasts. Each controller reports its directory's format version. A leader that sees the latest one on any member, in a cluster that is not finalized, runs the finalization again, with all of its checks.
Only the operator's command raises that version. Once the nodes' formats are being raised, `status` says that no rollback is possible.

**Not built.** Lowering the format versions again: a node that is down keeps its raised one, so the rollback would still fail there.

**Test.** `TestInterruptedFinalizationCompletesByItself` raises one follower's format, and fails without the fix.

**Cost and limits.** One optional field in a controller's status, and one more probe per second until the cluster is finalized. If the command ended while it was raising the controllers' formats, `status` still suggests it for up to a second,
or for as long as a controller is unreachable.
