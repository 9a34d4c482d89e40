# finalize-upgrade succeeds while a gateway of the previous release is paused

**Found by** a model-run test of earlier leads, on `99148f8`.

**Cause** (from reading the code): `internal/controller/upgrade.go` `finalizeUpgrade` uses `gateways.go` `listGateways`, which omits an open session that has been silent for 3 s.

**Steps:** At cluster version 2, pause a `4e7be89` gateway for 3.2 s, run `finalize-upgrade`, and resume it.

**Expected:** The command is refused.

**Got:** "The cluster version is 3." The gateway exits on resuming ("run a newer release"), and its client gets no response. No wrong answer was seen.

**Repeated:** 3 of 3.

**Control:** Without the pause the command is refused (1 run).

**Open.** No fix has been tried yet. `tests/knownbugs/testdata/leads/finalize-ignores-paused-gateway/repro.py` is expected to fail.
