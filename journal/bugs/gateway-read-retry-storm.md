# One export through a gateway congested its link with repeated replies

**Found by** a model-run test of the clients and connectors, on `99148f8`. An export of 62 MB over a loss-free link of 100 Mbit/s sent 437 MB in 35 s, and failed with 503.
Small writes through the same gateway waited up to 8 s, and some got 500.

**Causes.**

1. The forwarder repeated an attempt after 1 s, whatever the size of its reply, and discarded the reply of the earlier one.
2. Pongs were queued behind the large frames, so the link monitor took the link for broken. Each change between a relay and the direct path repeated all requests.

**Fix.** An attempt that times out stays in flight, and the sender sends a [probe](unknown-outcome-after-restart.md), whose answer queues behind the reply. Only if the probe is answered first
is the attempt repeated. New calls to that node wait for an answer too. The transport reports a frame that is still arriving every 50 ms, which counts as a pong on the direct path.

**Wrong guess.** I took the first cause for the only one. With only that fixed, the export finished, but sent 355 MB in 29 s.

| Variant, one run each | Before | After |
|---|---|---|
| 3 nodes, 100 Mbit/s, 62 MB | failed, 437 MB | 7 s, 64 MB |
| 8 nodes, 250 Mbit/s, 62 MB | failed | 4 s, 64 MB |
| 8 nodes, 1 Gbit/s, 6 exports, 372 MB | 5 failed, 4,381 MB | 6 s, 492 MB |

**Elsewhere.** Writes time out in the same way, and get the same rule. A large frame that leaves slowly, rather than arrives, can still start the search for a relay.
Small requests still wait behind large replies on their connection: up to 4 s in the first variant.

**Tests.** `TestLateReplyCompletesACallWithoutRepetitions` and `TestLostWriteIsRepeatedInDoubtOnceAProbeIsAnswered` fail without the fix. `TestSlowFrameReportsProgress` and
`TestArrivingFrameKeepsTheDirectPathUnlessARelayIsFaster` cover the second cause.

**Cost.** A lost attempt is repeated one round trip later. A slow link was no longer relayed, which [a later fix](slow-link-is-not-relayed.md) corrects.
