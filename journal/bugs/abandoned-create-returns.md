# A create that was abandoned at a paused node brought back a deleted document

**Found by** a model-run test of known faults, on `99148f8`. A paused node was sent 10 creates with `timeout=1s`. The client gave up, and created and deleted the documents
through another node. When the node resumed, all 10 existed again.

**Cause.** The requests waited in the socket buffer, and their `timeout` started when the node read them. Nothing checked whether the client was still there.

**Fix.** Before a request that may change something starts, the node asks the kernel (`TCP_INFO`) when its last bytes arrived. It gets 503 if that was longer ago than its `timeout`, or
500 ms ago and the client has closed the connection. Large and pipelined requests needed [a second fix](abandoned-large-change-applied.md).

**Not chosen.** Refusing every request of a closed connection would break clients that close only their sending half, which TCP does not tell apart.

**Elsewhere.** The check covers administrative changes too, such as an abandoned deletion of an index.

[A later fix](waiting-write-sent-after-pause.md) covers writes that the node had already read.

**What no fix can close.** A node can be paused after any check and before it sends the write. The primary then sees the same messages as for a new create that a client sent after the deletion,
and must apply that. Telling the two apart needs synchronized clocks or a token from the client, as an external version is. So "no response" remains an unknown outcome.

**Test.** `TestAbandonedChangeIsNotApplied` fails in four cases without the fix.

**Cost.** One `getsockopt` for a change that arrives over 100 ms after its connection's previous response. It needs Linux.
