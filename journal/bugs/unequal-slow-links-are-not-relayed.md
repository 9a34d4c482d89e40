# Slow links of unequal rates were not replaced by relays

**Found by** a model-run test of the fixes. It is the rest of [an earlier regression](several-slow-links-are-not-relayed.md), and was never released.
The links from four of six nodes to a gateway were limited to 1, 2, 5 and 10 Mbit/s, and the gateway read 200 KB from each five times a second. Reads over the slowest links got 503 after 8 s.

**Cause.** A connected node with four times the rate ranked above the idle nodes, although its own replies used 8 of its 10 Mbit/s. A burst of probes through it failed, no other started for seconds, and the next one chose it again.

**Fix.** A node whose own frames have arrived slowly in the last 10 s ranks below an idle one, in every search. A measurement through such a node ends after 0.5 s, whatever its rate.

| Failed reads of 400, per run | Before | After |
|---|---|---|
| 1, 2, 5 and 10 Mbit/s | 183, 62, 0, 188 | 0 in six runs |
| 2, 2, 10 and 10 Mbit/s | 91, 81, 26, 0 | 0 in four runs |

**Elsewhere.** The search after a broken link shares the ranking. It still tries slow nodes after twice the failure timeout, which `TestNodeWithSlowFramesRelaysIfNoOtherCan` checks.

**Test.** `TestIdleRelayIsPreferredToOneWithSlowFramesOfAHigherRate` fails without the fix.

**Cost.** A search may dial an idle node although a connected one would have been fast enough.
