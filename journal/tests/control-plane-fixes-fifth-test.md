# Fifth test of the fixes: control plane

A model-run test of about 32 minutes, on real processes without TLS, which overlapped with the fixing. It compared `ac7524e` with `ba7de9f`.
A client wrote through a gateway, and each run ended by reading every acknowledged write. None was missing.

| Tried | Result |
|---|---|
| A crash, a pause or a partition of the leader's rack; a crash or a partition with 1,000 shards | No stall above 0.45 s |
| A crash of that rack beside permanently down nodes | [A regression, fixed](../bugs/election-counts-dead-nodes-as-cut-off.md) |
| A leader or successor that crashes or pauses during a handover, with fast and slow disks | [A regression, fixed](../bugs/handover-prefers-slow-successor.md) |
| A leader whose large packets are dropped, with a slow, paused or cut-off successor | [An open bug](../bugs/stalled-leader-wins-its-own-handover.md) |
| Rolling restarts, a power cut, and an upgrade from `99148f8` with its rollback | Each new gateway was ready within 0.2 s |
| A new gateway whose leader reaches no node, or one | Its readiness was right, and followed the repair within 0.1 s |
| Finalization beside a paused rack, a cut-off leader, or nodes that keep restarting | It ended within 2.4 s |
| A node that fails during 2% packet loss | No clear difference, in one or two runs of each fault |
| A partition that grows in steps, also right after an election | Every write stayed readable after the loss of the leader's rack |
| 19 random runs of five rounds with two or three faults each, 16 of them after the fixes | Health was green and every gateway ready within 2.3 s of each repair |

## Verdict on a changed test (model-labelled)

`removeImpliedObservations` changes no verdict, except that a search may now finish before its timeout. A dropped observation can be ordered next to the equal one that its interval contains.
In 200,000 random histories, 64,535 of which lost an observation, the verdicts with and without it were equal.
That argument does not hold for a history with `expandState`, where a claim depends on its call time. No such history records observations.

## Leads

- Finalization is refused for 0.2 s after an old gateway has stopped, and for 135 s after its host has lost power (60 s on `ba7de9f`). A paused one still blocked it after 80 s. The 135 s are [fixed](../bugs/lost-gateway-host-delays-finalize.md).
- With three nodes, one that cannot reach the leader and one that crashes stop all writes, although a follower reaches both survivors. The same holds on `ba7de9f`.
- If the only healthy controller crashes just after it has taken over, a cut-off controller and one with syncs of 600 ms need about 30 s for the next failover.
- A path that drops all packets above 200 bytes between the leader and the nodes caused no handover within 30 s, in either build.
- Requests that a cut-off leader postpones are proposed at the next event, and nothing schedules one when the wait ends. No delay was observed.
- Not tried: TLS, 3,000 shards, and links with a limited rate.
