# Restoring the tests that were loosened

[The fifth review](tests/review-of-test-changes.md#fifth-review-changes-since-c95852f) found tests that were looser than at `c95852f`. All runs below were on a shared 32-core
machine at a load average of 70 to 170.

| Test | Now | Result |
|---|---|---|
| The audit without a majority | `TestTimedRunKeepsPromises` has the arguments of `c95852f`, and a second run with only the majority scenarios. It runs in a CI step of its own | Passed unchanged |
| `TestHotShardDoesNotDisplaceOthers`, `TestOnlyHotShardIsRefusedUnderLimit` | No request for another shard may miss its first batch, from 3,000 to unlimited connections | Passed unchanged. With `exemptShareDivisor = 16`, the first fails only through the new count |
| `TestTimedVerifyCompletesAtTheShardLimit` | The default failure timeout, in the same CI step | Passed unchanged |
| `testutil.WaitUntil` | 20 s | Passed unchanged |
| `TestLeaderChangesNeedNoNewConnection` | One connection per controller | Failed 9 of 180 runs. **Fixed** in the node, then 0 of 180 |
| The load generator | That of `c95852f`, which `TestAllClientsLeaveAfterAProbeTimeoutAndReturnAtOnce` pins in part | Below |

The hot-shard test of `c95852f` also required refusals at 3,000 connections. Admission no longer refuses below 4,096 requests, so the test with unlimited connections requires them.

The node dropped its connection to a deposed leader if the successor's greeting arrived before the end of the old session. It now waits 1.5 s for that end.

## Assertions that accepted anything

A search of all tests for unbounded ranges, always-true comparisons and test functions without an assertion found them only in `tests/scenarios`.

| Was | Is |
|---|---|
| At least one promotion | Every primary of the failed nodes is replaced, and every copy is removed |
| 0 or more promotions with a slow disk or a flapping node | The node loses all its primaries. The fault lasts until then |
| 0 or more promotions with a bad link | The node keeps copies |
| `election_ms` of 0 or more | An election after the fault, in all three leader scenarios |
| `all_copies_percent` from 0 to 100 | Requests waited for the stall, the node needs no snapshot, and 100% means that no copy was missing |

## The load generator

The generator had four behaviours that eased faults: it reset connections instead of closing them, returned clients one at a time, retried on a node that had answered recently,
and kept a node whose probe timed out. All four are gone.

**Silent racks** pass, and clients of surviving nodes wait as before. A client of a silent node can now pick a second or third silent node, and waits one timeout for each.

**`cluster-pause`** passes its checks, but drains much more slowly. A probe needs a new TLS connection, and each failed probe moves 2,500 clients, which costs 2,500 handshakes and
their return as many. A probe could fail in two ways:

1. Its request waited in the FIFO queue of CPU permits, behind a request from every open connection. A load balancer's health check has the same problem. **Fixed:** a connection's first request
   takes a connection permit, and there are twice as many of those. The probe's request then took 30 to 230 ms during the backlog.
   `TestHealthCheckOnANewConnectionPassesQueuedRequests` fails on `4e7be89`.
2. Its handshake is overtaken, since the newest is served first. Two cores completed about 1,100 handshakes a second, while the clients began about 3,000, and 4 in 10 probes failed.
   The server cannot tell a probe's handshake from another. **Not fixed.**

| Seconds to drain; 15,000 clients | Two cores | Four cores |
|---|---|---|
| The eased generator | Stopped after 90, when the median had just recovered | |
| The restored generator | Not within 85 | 48, 32, 56 |
| With the first fix (chosen) | Not within 90 | 38 (prototype), 30, 41, 24 |
| That with twice the connection permits; four times | Not within 75; not within 65 | |
| No permit for a first request, and one handshake per two requests | Not within 50 | |
| The same, and one handshake per request | 46, with two healthy nodes evicted; twice not within 60 and 80 | |

The runs that did not drain were stopped. No run on four cores had a Raft entry or an abandoned request. The ranges of the two four-core rows overlap, so they do not prove a gain.
The eased generator took 17 to 21 s on two cores of an idle machine, so this machine's load is a large part of every figure, and an idle one may drain with the restored generator too.

**Wrong guess:** that the queued request alone kept the probes failing. After the first fix, two cores drained no better.
