# A test of the handling of slow nodes

A model-run test of [the stable reaction to slow nodes](../stable-slow-node-handling.md), and a second reading of seven changed tests.

## Changed tests

| Change | Verdict |
|---|---|
| The scenario `background-work` repeats `_forcemerge` | **Weaker.** It now passes if a rewrite gets a healthy copy removed, twice at most. A failed merge still fails it. The response cannot tell that from a busy machine's removal. The retry is reverted. Without it, the test failed once, at a load average of 204 on 32 cores |
| `TestRecoverClusterUnderLoad` writes to its new index | As strict. The missing copy is no bug: a creation does not wait until each copy is on disk, and [the refusal is right](../bugs/recovery-refuses-after-creation.md). The test no longer sets `blocks.write` at the creation |
| The standby's `mayFollowTail` | Weaker only for a higher external version that is written during the recovery, where both outcomes are correct. A planted test keeps the other cases |
| Five times the timeouts under the race detector | Weaker in that build only. CI runs the same tests without it, at the old limits |
| The simulator's `isHandlingAppend` | **Weaker, and restored.** Any Append of the successor excused all log appends of the iteration. It must now contain the first logged entry. 8,000 seeds pass |
| The failover harness adds no excluded copy | As strict. It now follows `advanceAddition`. The simulator covers an addition that races with the exclusion |
| `two-copies-down` waits for two replicas | As strict. The wait is a precondition, and precedes the measurement |

## Trials

The packages `failover`, `placement` and `linkmonitor` pass under the race detector.

| Trial | Result |
|---|---|
| The capacity model with a new leader every 10 s, 2 seeds | 2,230 and 3,087 handoffs in 120 s, against 932 and 1,696. The mean latency was within 4 ms. No rebuild, and the balance returned |
| 150 random model clusters: 3 to 14 nodes, up to 8 indices, late and lost nodes, elections | No entry was proposed in 20 s, either 100 s after the lateness began or 140 s after it ended. No live node still shed |
| The model with the same mean steal on all nodes | No handoff without steal. With 4.5 of 8 cores stolen, 3,000 to 3,856 handoffs in 120 s gained 5 to 12% of the latency. **They do not end**, and the model has no cost for them |
| Nine processes, a rack down, and a primary cut off from its peers. In 3 of 4 runs its sending was first limited to 55 to 100 kB/s | Its primaries moved within 1.1 s, and the longest wait was 1.4 s |
| The same with 30 kB/s, and no cut | The node lost its primaries too |
| The cut while all syncs take 130 to 250 ms longer, with and without a lost rack | Its primaries moved within 1.1 s in 6 of 7 runs. In the seventh, some had been replaced before the cut, for an unrecorded cause, and the last ones were within 2 s after it |
| Three slow disks, and the leader killed six times, with and without a lost rack | The shares stayed stable, the balance returned, and the idle cluster then had no change. The longest wait was 0.17 s, and all 70,426 writes were read back |
| A rack down, and a second node paused | The longest wait was 0.68 s |

In the model, a latency report at most 200 ms before a removal request refutes the isolation until the requests are renewed. No run on processes showed such a delay. None had a long queue in the network.

**Fixed.** The leader logged the cause "is slow" when it declared a slow node down for its stalled disk. `TestSlowNodeIsDeclaredDownForItsStalledDisk` failed without the fix.

## The logs of a second run on 24 nodes

It left three open bugs: [a slow disk beside a lost rack](../bugs/slow-disk-beside-lost-rack.md), [a stalled node that flaps](../bugs/stalled-node-flaps.md), and [uploads that restart](../bugs/handoffs-restart-upload.md).

**1,397 transfers failed**, to 1,017 copies: 20 before the outage, 666 during it and 711 after it. Each target was a new copy, so none was a returning node's catch-up.
A shard with fewer usable copies than `min_in_sync_copies` gets a rebuild without `--rebuild-delay`, even if a log copy lets it accept writes. While a third copy is missing or catching up, one late member is enough.
When that member is added back, the new copy is dropped. 1,231 failures followed an addition within 150 ms, and 127 others a handoff or promotion, whose new term cancels a transfer too.
The log does not name each addition's shard, and additions were frequent, so that link is inferred from the code.

**Promotions without a node down remain.** For 5,389 of 7,871 promotions, the old primary's node was not declared down within 3 s. They came in 54 bursts, on 14 nodes.
Some followed removals on that node itself, as a stalled disk would cause. Others followed removals on five or more of its peers, which is the evidence of isolation.
So saturated primaries are probably still taken for isolated ones. The leader does not log why a node is degraded, and no small run reproduced it reliably. [A later one found two causes](../false-isolation.md).
