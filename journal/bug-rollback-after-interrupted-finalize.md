# After an interrupted finalize-upgrade, status implies a rollback that no longer works

**Found by** a model-run test of known faults, on `99148f8`.

- **Cause:** `controller/upgrade.go` `finalizeUpgrade` raises the directories' format versions before it commits the cluster version; `status` does not show that intermediate state.
- **Steps:** Pause a node (controllers' `--failure-timeout 10s`), run `finalize-upgrade --timeout 1s`, restart the answering node and the leader, and resume the node. Roll back a controller and a node.
- **Expected:** The rollback works, or `status` says that it no longer does.
- **Got:** Version 3 features get 400, and `status` says "Run `syncset finalize-upgrade` ...; a rollback is then impossible". Both rolled-back processes exit: format version 3, expected 1 to 2. Upgrading again and repeating the command worked, and nothing was lost.
- **Repeated:** 3 of 3.
- **Control:** Without the command both roll back.
- **Notes:** If only the command timed out, the cluster completed the finalization by itself (1 run).

**Open.** No fix has been tried yet. `tests/knownbugs/testdata/known/rollback-after-interrupted-finalize/repro.py` is expected to fail.
