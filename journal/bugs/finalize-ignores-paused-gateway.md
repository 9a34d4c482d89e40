# finalize-upgrade succeeds while a gateway of the previous release is paused

**Found by** a model-run test of earlier leads, on `99148f8`.

**Cause** (from reading the code): `internal/controller/upgrade.go` `finalizeUpgrade` uses `gateways.go` `listGateways`, which omits an open session that has been silent for 3 s.

**Steps:** At cluster version 2, pause a `4e7be89` gateway for 3.2 s, run `finalize-upgrade`, and resume it.

**Expected:** The command is refused.

**Got:** "The cluster version is 3." The gateway exits on resuming ("run a newer release"), and its client gets no response. No wrong answer was seen.

**Repeated:** 3 of 3.

**Control:** Without the pause the command is refused (1 run).

**Fix.** The leader checks every open session, however long it has been silent. A killed gateway's connection closes, and that of a lost host times out.

**Elsewhere.** Nodes are in the state, and controllers must answer, so neither can be overlooked.

**Test.** `TestUpgradeRollBackAndFinalizeUnderLoad` pauses the last old gateway, and fails without the fix.

**Limit.** Gateways have no record, so one that is stopped, or [is connected to neither the leader nor a node](finalize-misses-gateway-after-leader-change.md), is unknown. It exits when it returns, with the advice to upgrade it.
