# Fourth test of the fixes: failover

A model-run test of about 35 minutes, on real processes, at load averages of 40 to 140. It compared `1206abd` with `ba7de9f`, and overlapped with the fixing.

| Tried | Result |
|---|---|
| A crash, a pause or a full partition of a node during saturation; a pause together with the leader | No clear difference |
| A node or a rack cut off from its peers, during or after saturation or packet loss | [Slower, and writes timed out](../bugs/congestion-delays-partition-failover.md) |
| A stalling node or a narrow link beside 0.5 to 1% loss everywhere | Called slow as before. At 2% loss, single runs of both builds were late or missed it |
| Only a gateway waits, with a second node down, or with the leader or its rack paused | As before, 0.13 to 0.4 s; one run of each build took about 1 s |
| The same, with two nodes paused together | 0.6 s instead of 0.17 s in two of five runs, which is that fix's recorded cost |
| Slow disks on all controllers; a slow leader under administrative changes | No loop of handovers, and no failed change |
| A slow leader that alone is reachable | [A regression](../bugs/slow-leader-hands-over-to-unreachable-controller.md), and [an older bug](../bugs/slow-controller-cannot-take-over.md) |
| An upgrade from `99148f8` and its rollback, in two orders, with saturation and a failover at each stage | No exit, and none of 13,307 acknowledged writes was missing |
| A new gateway under a leader that started during a partition | [Reported ready](../bugs/new-gateway-refuses-reachable-nodes.md) |

No test was changed or removed by these fixes. The fixes of this test have had no second tester.

## Leads

- In one of 12 runs on `ba7de9f`, writes stopped for 10 s. Three nodes lost 2% of their packets, one was apparently called slow, and another was then cut off from its peers.
  The leader moved the primaries of the third, healthy node, and those of the isolated node only 10 s later. Later builds had runs that looked the same.
- The saturation script still removed copies in 3 of 30 runs.
- A follower whose probe sync hung for 20 s exited on SIGTERM only when that sync ended. `status` names such a disk only after three syncs.
- The alert `SyncsetControllerUnhealthy` says "down or recovering" for a slow disk too.
- The handover after repeated reconnections does not wait for a successor with a slow disk. Read, not run.
- Not tried: a controller on a really busy shared disk, and 3,000 shards.
