# An abandoned change was still applied if it was large or pipelined

**Found by** a model-run test of the fixes. It is a gap of [the fix for abandoned creates](abandoned-create-returns.md), not a regression.
A gateway was paused for 4 s and sent creates with `timeout=1s`, over a link with an MTU of 1,500. Those of up to 50 KB got 503. All of 150 KB, 400 KB and 2 MB were applied, also if the client had closed the connection.
Of three pipelined creates, the second and third were applied.

**Causes.**

1. The kernel reports when the last bytes arrived. The server read the headers before it asked, which opened the receive window, so more of the body had just arrived. The first test missed that because
   loopback's segments of 64 KB need a larger read to open the window.
2. A pipelined request waited only from the previous response on, even if that response was the refusal.

**Fix.** The socket asks for the age of unread input before a read, and keeps the highest until its next write (`transport/raw_listener.go`). That is below TLS, which reads ahead too.
A refusal no longer restarts the wait of the requests behind it.

**What remains.** A change that is pipelined behind a read waits from that read's response on. Otherwise a slow read would fail the changes behind it.

**Test.** Both cases of `TestAbandonedLargeOrPipelinedChangeIsNotApplied` fail without the fix. The API's test server now uses the same listener as a node.

**Cost.** One clock reading per read of a client's socket, and two system calls for a read that follows the previous one by over 100 ms.
