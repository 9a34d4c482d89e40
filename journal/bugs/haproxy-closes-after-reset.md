# HAProxy still closed a connection instead of answering

**Found by** a model-run test of the clients and connectors. When a firewall reset a kept-alive connection to a node, the client's connection closed without a status.

**Cause.** The client sent the headers and the body separately, and HAProxy forwarded them so. If a server fails while a body is being forwarded, HAProxy 2.6 closes the client's side without a 502, even for
[a first request](haproxy-closes-instead-of-500.md).

**Fix.** `option http-buffer-request` forwards a request that fits the buffer of 32 KiB in one write. The inner proxy also turns 502 into 500, because in the attempt with three proxies a few passed the outer rule.

**Attempts.** Closed connections in 100 requests whose write to the node fails:

| Body in bytes | 5,000 | 30,000 | 200,000 | 5,000,000 |
|---|---|---|---|---|
| Before | 18 | 17 | 100 | 99 |
| A third proxy | 11 | 12 | 29 | 88 |
| Buffering (the fix) | 0 | 0 | 100 | 99 |
| Buffering and a third proxy | 0 | 0 | 17 | 80 |
| Buffering and `retry-on 0rtt-rejected`, which changes the handling of write errors | 0 | 0 | 99 | 99 |

The third proxy passed the script that found the bug, and was almost kept. A first test with a body of two bytes passed without any fix.

**What remains.** A larger request can still end with a closed connection. The node has then not received all of it, so a resend stores nothing twice.

**Test.** `TestHAProxyAnswersAfterAFailedWriteToANode` fails without the fix.

**Cost.** HAProxy connects to a node only once it has the body or a full buffer. Operators must install the new file.
