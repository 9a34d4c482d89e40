# After congestion, a partition made writes time out

**Found by** a model-run test of the fixes. It is a regression of [the fix for saturated links](saturated-link-removes-copies.md), and was never released.
Three nodes lost 2% of their packets under writes of 100 kB, which counts as congestion. One was then cut off from its peers, but not from the leader. No acknowledged write was at risk.

**Cause.** The longer timeout also applied to a peer that answered nothing. Only the transport's `stallTimeout` of 3 s ended the wait, and each later step of the failover waited that long again.

**Fix.** A peer that has answered on no path for five failure timeouts gets the normal timeout. That equals `stallTimeout` by default.

| Variant | Longest write, 12 runs | Runs with a write that timed out | Runs of the saturation script that removed copies |
|---|---|---|---|
| `ba7de9f` | 1.9 to 4.6 s, once 8 s | 1 | All, according to its journal |
| Before this fix | 3.2 to 8 s | 3 | 1 of 14 |
| Three failure timeouts | 1.9 to 2.3 s, once 8 s (4 runs) | 1 | 5 of 6 |
| Five failure timeouts | 3.1 to 5.0 s | 0 | 2 of 16 |

**Failed attempt.** Three timeouts brought the old bug back: a saturated link can be silent for 1.8 s.

**Tests.** `TestCongestionExtendsNoTimeoutForASilentNode` fails without the fix. `TestPeersThatAnswerOnNoPathAreListedTogetherDuringCongestion` covers the evidence.

**What remains.** Within 10 s of congestion, such a failover takes over 3 s, against 1 to 2 s on `ba7de9f`. The runs are too few to show whether this fix makes removals under saturation more frequent.
The timeout on `ba7de9f` has [another cause](../tests/failover-fixes-fourth-test.md).

**Cost.** Nothing on the request path. Under saturation, a replica that is silent on every path for 3 s is removed, where it had 6 s.
