# Disconnected writes to an unavailable shard held the request budget

**Found by** a model-run test of the fixes. Clients sent writes with `timeout=10m` to a shard that refuses writes, and disconnected. 20 s later, every write to a healthy index got 429.

**Cause.** The forwarder retried until the deadline, whether or not a client waited. The wait for `wait_for_active_shards` stopped watching the connection at its first further byte.

**Fix.** Before a retry of a call that is older than 2 s, the forwarder asks for the socket's TCP state, and ends the call as at its deadline if the client has closed. Reads had the same mistake, and get the same check.
`WatchDisconnection` polls that state once input is pending. The state is read only on Linux.

**Tests.** `TestRetriesEndWhenTheClientDisconnects` and `TestDisconnectedWriteReleasesItsMemory/pipelined` fail without the fix.

**Cost.** One system call per retry of an old call. A client that closes only its sending half gets the answer of a timeout if its shard is unavailable for 2 s.
