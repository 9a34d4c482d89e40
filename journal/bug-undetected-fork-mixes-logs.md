# A recovery mixes two histories' logs if no node has saved the rejected history's state

**Found by** a model-run test of the fixes, at `7d87361`. It also shows on `83201bd`, so no regression. It is a case of `journal/bug-diverged-recovery-mixes-logs.md` that its limits do not list. It takes an old disk of the only controller, a lost node and `--accept-data-loss`, which is beyond the fault model.

- **Promise:** P2: all copies end up agreeing.
- **Cause (from reading):** `RecoverFromSavedStates` in `internal/core/cluster/divergence.go` calls `excludeUnsavedTerms` only if some saved state has diverged. The only such state is on the missing node.
- **Steps:** Those of `diverged-recovery-mixes-logs`, but the node that saved the rejected history's state does not return.
- **Expected:** equal copies.
- **Got:** `verify` fails, with differing copies in sync. With `--promote`, 20 of the followed history's 100 writes are gone. 2 of 2 runs.
- **Control:** if the other node has saved that state, `verify` passes.

**Open.** No fix has been tried. Its script in `tests/knownbugs` is expected to fail.
