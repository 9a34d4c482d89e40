# New writes got 500 after 0.1 s following a restart of the whole cluster

**Found by** a model-run test of earlier leads, on `99148f8`. All processes were stopped with SIGTERM and started. On one node, 63 to 71 of the first 100 creates got
`write_outcome_unknown_exception` after 0.1 s, despite `timeout=30s`. None was stored.

**Cause.** The first node to register forwarded to the other nodes' previous incarnations. A failed dial, or the new process's "in doubt", made the write count as possibly executed.
Every copy had restarted from its flushed engine, so no request history reached back to that `config_version`.

**Fix.** A sender sends attempts only to an incarnation that has answered since its connection last failed or timed out. Until then each call sends a read in term zero, which
every release refuses at once (`forwarding/connection_probe.go`).

| Other option | Verdict |
|---|---|
| The receiver proves that no earlier process saw the attempt | Impossible here: the sender registered first, so the earlier process could have been alive |
| Store the request history with each flush | Not built. It needs a format, and leaves the 500 for a write to a node that stays down |
| Treat only a failed dial as "not sent" | Not enough: the new process accepts the connection |

**Elsewhere.** A gateway that outlives all nodes, and a new write to a primary that has just crashed, had the same false doubt. The probe covers both.
A write that was really in flight when all copies restarted still gets 500.

**Tests.** `TestWriteToAStoppedProcessIsNotInDoubt` fails in its four cases without the fix. In the scenario `hazard_11_clocks`, a write of an isolated node now gets "unavailable" instead of "unknown".
A scenario's `hold` lets probes pass, so that it still holds the request.

**Cost.** One more round trip for the calls that find a node unconfirmed. During an upgrade, a node of `99148f8` logs the probe of a newer gateway without a read grant as exceeding its grants; the write succeeds.
