# A resumed node logged "exceeds its grants []"

**Found by** a model-run test, in the log of a resumed node. The gateway had all grants. Its attempt was refused as misdirected and retried, so no answer was wrong.

**Cause.** A node dropped a gateway's record, with its grants, whenever a handler ended and the record had no open connection. A connection that was closed after a failed write
can still deliver buffered frames, while the handler of another one ends with a failed handshake.

**Fix.** The record stays until its last connection has delivered its frames. That connection's handler then drops it.

**Elsewhere.** Records of nodes are never dropped, and a controller reads the grants from the connection itself.

**Test.** `TestClosedConnectionKeepsItsGrantsWhileItDeliversFrames` gets `[]` without the fix. On real processes, 12 pauses of 1 to 6 s with three loaded gateways did not repeat the line, with or without the fix.

**Cost.** None.
