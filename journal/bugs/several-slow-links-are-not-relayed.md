# Several slow links were not replaced by relays

**Found by** a model-run test of the fixes. It is the rest of the regression that [the fix for one slow link](slow-link-is-not-relayed.md) corrected, and was never released.
The links from three of five nodes to a gateway were limited to 2 Mbit/s each, and the gateway read 200 KB from each five times a second. 158 of 180 reads got 503 after 8 s. On `83201bd`, none failed.

**Causes.**

1. A node whose own frames arrived slowly counted as a working relay, and as a connected one it was preferred to the idle nodes. The burst of probes queued behind its frames, and no other started for 10 s.
2. A process measured one link at a time, for at least 200 ms, while a relayed link returns to the direct path after 2 s.

**Fix.** While a frame arrives slowly, a node is no relay for it unless that node's own slow frame of the last 10 s, if any, had four times the rate. A measurement ends after 0.5 s if its relay is that slow, or down.
Each link has its own measurement, and a burst that finds a faster relay lets the next link's start at once.

| Failed reads, on busy cores | `83201bd` | Before the fix | First cause fixed | After |
|---|---|---|---|---|
| 3 slow links of 5 | 0 of 180 | 158 | 0 | 0; at most 3.3 s |
| 8 slow links of 10 | 0 of 480 | 361 | 271 | 0 in four runs, and 12 in one |

**What remains.** The run with 12 failures shared four cores with another cluster. The likely cause is that a lack of CPU delays a burst, so that the relay seems slow. That was not confirmed.

**Elsewhere.** [Repeated replies](gateway-read-retry-storm.md) have not returned. An export of 62 MB sent 64 MB at 100 and 250 Mbit/s. With 8 nodes at 50 Mbit/s it sent 105 MB, and 96 MB before this fix.

**Tests.** `TestSeveralSlowLinksAreRelayedWithinASecond` fails without the fix. `TestBottleneckAtTheReceiverKeepsDirectPathsAndLimitsBursts` bounds the probes.

**Cost.** The limit of two bursts a second now applies per link while they find faster relays, and otherwise still per process.
