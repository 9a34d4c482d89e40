# Reconnecting TLS clients keep a small cluster down after a pause

**Found by** a model-run test of `99148f8`. After `syncset scenario cluster-pause --cpus 0-1` resumed its processes, 15,000 clients still waited 60 s three minutes later, and the scenario reported that it had passed.

## The verdict: fixed

The scenario only omitted `recovery_seconds` when its wait ended. It now fails, after it has read the writes back. `burst` had the same mistake. The other scenarios return the errors of their waits.
`TestBacklogThatNeverDrainsFailsTheScenario` covers `cluster-pause`; no test makes `burst` fail. The small `burst` test now lasts 4 s instead of 1, because its load must include the recovery.

## The backlog: open

**Cause.** Clients begin more handshakes than two cores complete. A client's health probe is a new handshake too, and each failed probe makes 2,500 connected clients reconnect.
The server cannot tell a probe from another handshake, so no order of service helps it while arrivals exceed the capacity. [Earlier attempts](../strict-tests.md#the-load-generator) have the rates.
The server already serves the newest handshake first, and skips one whose client has closed.

**Attempt.** That leaves the capacity. The variants ran alternately with `83201bd`, with its generator, pinned to two cores, and were stopped about 80 s after the pause.

| Variant | Requests/s in the minute after the pause, of 6,000 offered | Drained |
|---|---|---|
| `83201bd` | 940, 1,263, 1,249 | No |
| Cheaper handshakes: X25519 without ML-KEM, and no session tickets | 1,281, 2,152, 1,736 | No |
| That, and while handshakes wait, twice their permits and an eighth of the requests' | 1,335, 1,257, 1,613 | No |

All ended with waits of about 60 s. Other programs used the same cores, at load averages of 80 to 300, and two runs of `83201bd` served under 1,400 requests/s even before the pause.
So the rows prove no gain, and say little about an idle machine. Neither variant was kept: the first also gives up the post-quantum key exchange.

**Second attempt.** A profile after the pause gave handshakes 41% of the nodes' CPU time, and accepting and closing sockets 12% more. Half of a handshake is its key exchange.
A client changes its node only between requests, so the idea was to slow the reconnections by serving one request per round while handshakes wait.
The cluster had two cores at a raised priority, and its data in memory. Other programs kept the load average above 100, and the cores then sustained under 6,000 requests/s even before the pause. So the rate was halved.

| Variant, one run each at 3,000 requests/s | Median wait 70 s after the pause | Drained in 80 s |
|---|---|---|
| Unchanged | 8 s | No |
| Handshakes before requests | 33 s | No |
| That, and X25519 without ML-KEM | 50 s | No |

Both variants were worse, and were not kept. The unchanged release also failed to drain at the default rate, in a run that began on an almost idle machine.

**Third attempt.** With [one queue for new connections](../connection-admission.md), four idle cores drained the default load after 10, 10 and 10 s, against over 18, 14 and 10 s before.
Two cores of a busy machine served about 5,000 of the 6,000 requests per second, and did not drain in 30 s. A trace showed why: 13,000 waiting clients time out at 2,600 per second, the nodes complete 2,400 handshakes per second,
and most clients then reconnect to their first node. So about half of the probes fail, and each failure makes that node's clients reconnect.
Serving the oldest first while none times out nearly drained in one run, and not in a second. It was not kept.

[Counting failed handshakes toward the pacing](../cost-of-overload.md#tls) did not make one core drain either, in one run.

**Not tried.** A separate listener for health checks, and a handshake queue per source address. Both need clients or addresses other than the scenario's.

**Test.** The script `cluster-pause` in `tests/knownbugs`, which is expected to fail. It gives the cluster one core and a quarter of the rate. In one run each, 15,000 clients did not drain in 100 s, and 200 did in about 8 s.
