# A gateway's snapshot requests wait for a silent node until their timeout

**Found by** a model-run test of the backups, on `99148f8`.

**Cause:** `internal/httpapi/snapshots/routes.go` `callRepository` picks a random live node, and `internal/node/query.go` `queryPeer` keeps waiting after that node is declared down. The default timeout of these routes is 10 min.

**Steps:** SIGSTOP one of three nodes, and at once send 24 `GET /_snapshot/backups/_all?timeout=90s` to a gateway.

**Expected:** All get 200 within seconds.

**Got:** 9 of 24 wait 90 s and get 500, although the gateway shows the node as down within 3 s. In a separate run, PUTs of snapshots also got no response within 30 s.

**Repeated:** 3 of 3.

**Control:** Requests that are sent 3 s after the pause all get 200; exit 0.

**Fix.** `CallRepository` ends when the state shows the node as down, and the gateway repeats the operation on another. The start of a snapshot is not repeated: it gets a 500 with an unknown outcome.

**Elsewhere.** The verification of a repository and the comparison of clocks use the same call. The read-back of a policy had its own copy of this wait, which is removed.

**Test.** `TestGatewayLeavesAPausedNode`.

**Cost.** None.
