# After a restart of the whole cluster, `status` advises adding nodes (open)

**Found by** a model-run test. `tests/knownbugs/testdata/core/status-calls-restart-overload/repro.py` is expected to fail. No fix has been tried yet.

**Steps.** Stop every process, start the nodes, send five writes that time out, start the controller, and run `syncset status` once the cluster is green.

**Expected.** No finding, because the cluster is idle.

**Got.** The refusals of the restart count as overload, and `status` advises adding nodes.

**Control.** Without the five writes, `status` gives no such advice.
