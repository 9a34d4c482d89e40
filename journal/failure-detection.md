# Failure detection and promotion

## Problem

Clients may wait 300 ms for a crash, 1 s for a silent loss, and 2 s if the control-plane leader is lost too. A false
verdict is a failure as well. Safety never depends on a verdict, so everything here is about latency and churn.

## Rules

| Signal | Reaction | Why this value |
|---|---|---|
| Session closed | Down after 20 ms | A live node reconnects within that time |
| Session closed within 600 ms of a crash in its rack | Down at once | The rack's last node decides the longest wait. See [rack-crash.md](rack-crash.md) |
| No heartbeat (sent every 100 ms) | Down after `--failure-timeout`, 600 ms | Leaves 400 ms for seal, commit and retry |
| Another node of the rack has timed out | Down after 450 ms | Heartbeat phases differ by up to 100 ms, which would spread a rack over five or more paced entries. It takes 2 in the model |
| New leader | No verdict for 800 ms | An election takes 300 to 900 ms, so the sum stays under 2 s |
| New leader, and a primary asks to remove a node that has not reconnected | Down 150 ms after most nodes have reconnected | Two independent signals. See [failure-scenarios.md](failure-scenarios.md) |
| The leader did not run for 300 ms | The same 800 ms; a gap never counts as more than 100 ms of silence | Its own pause is not the nodes' silence |
| More than half of the nodes are silent | No verdict for up to 2.1 s | The fault is more likely the leader's. The price is a slower failover when most nodes really die |
| Stalled disk | Published as down, unless a shard needs it for `min_in_sync_copies` | Primaries would otherwise add its idle copies back at once |
| A primary removes all its replicas, and has accused two nodes that the leader has heard since | Its primaries are handed off for 10 s | One faulty node is more likely than two. A single bad link costs only the replica |
| More than a third of the nodes look gray | The others keep their roles | The cause is load |
| A node returns | No primaries for 1 s, doubled per recent failure | |
| A node returns without a restart | Readmitted no sooner than 2 s after its eviction | See [flapping-nodes.md](flapping-nodes.md) |
| A second failure within a minute, without a restart | Readmitted after 2 s of heartbeats, doubled up to 10 s | Each flap stalls its shards for a failure timeout. A node that flaps 20 times in the model is evicted once |

An adaptive detector (phi accrual) was considered and not built: its threshold would rise under the overload in which the
1 s bound matters, and a fixed timeout is easier to reason about.

## Promotion

An attempt confirms the quorum (one confirmation serves all waiting shards and barriers), seals the members that are up,
and commits as soon as all have answered, or 100 ms after the seal if a candidate qualifies. A late member of a
three-copy shard is not lost by that: with fewer than two answers `in_sync` stays as it is, and the next entry removes the dead primary.

- Nothing is sealed unless the members that are up could yield a candidate. A seal without that prospect would stop a primary that is only cut off from the controllers.
- A planned handoff that finds no candidate within 200 ms is ended by a version increment, which voids the seal.
- A stopping node hands off its primaries first and stays a member. One further entry removes all its replicas and declares it
  down. Removing them earlier would make their primaries add them back. If a shard needs the node while another copy is catching up, the
  node waits up to 3 s, which makes a hasty rolling restart safe.

## First measurements

30 node processes in 10 racks, 600 shards, `syncset bench` at 2,000 requests/s, one run each on a shared 32-core machine with a load average of 70 to 90.
None lost a write, read a stale value or returned an error.

| Scenario | Longest wait, ms | Green after the return, s |
|---|---|---|
| Rack killed, restarted after 4 s | 100 | 0.27 |
| Rack paused for 4 s | 565 | 0.07 |
| Rack and control-plane leader paused | 1,299 | 0.09 |
| 12 nodes restarted in turn with SIGTERM | 64 | 0.05 to 0.16 |
| One node drained (60 small copies, 0.4 s) | 62 | |

## Bugs

- The simulator found that a balancing move, followed by the drain of another holder on a four-node cluster, left the shard with four members
  for good. A draining holder now cancels the move.
- A primary can see two connection resets before the leader sees the two sessions close. The first isolation rule then took the healthy primary for
  the faulty party, and it lost all its primaries in the middle of a real failure. Found by review and reproduced by
  `TestPrimaryThatReportsTwoCrashesFirstKeepsItsRoles`. An accused node now counts only after a later heartbeat, which delays the verdict by up to 120 ms.
