# A cheap leader change

## Problem

Losing the leader with a rack cost 944 ms on one machine: 300 to 900 ms of election timeout, up to 500 ms until nodes searched, and a grace period in the new leader.

## Options

| Option | Result |
|---|---|
| A 100 ms election timeout (`f56002f`, reverted) | Not measured with a leader loss. hashicorp/raft waits one to three times the timeout, and its lease would be as short, so every stall of 100 ms would depose a leader |
| Lower Raft's timeout at run time, when there is evidence | Impossible: `ReloadConfig` refuses a heartbeat timeout below the lease, which cannot be reloaded |
| A pre-vote of our own, then Raft's `TimeoutNow` (chosen) | A leader that was paused with a rack was replaced after 78 to 99 ms |

## How it works

- A follower checks the leader only with evidence: the leader's connection closed, or a node said that it needs a leader. Without a pending failover a slow leader costs
  clients nothing, so it keeps Raft's timeout.
- The candidate needs 75 ms of silence, and those who agree 60 ms, the longest heartbeat interval. Both grow by three times the recent lateness of heartbeats.
- A split Raft vote would cost a whole election timeout. So a member grants one candidate at a time, and only one whose log would win its real vote.
- A vote request counts as contact. Its lateness lengthens the next wait, so slow disks cannot cause a chain of elections.
- The new leader greets every connection instead of waiting for queries, and nodes resend their latest suspicions with the session's first frames.
- It cannot probe a node that has no session. It accepts the silence that the observers measured, and waits only 20 ms after most nodes have connected.

## Results

With a candidate's silence of 100 ms (`746d9d6`), the longest wait of surviving nodes' clients was 178, 166 and 188 ms, against 164, 151 and 146 for the rack alone. The
election took 91, 78 and 99 ms, and the verdict another 51 to 56. The candidate's silence was then cut to 75 ms, and the silence that observers must report from 120 to 100 ms.
[Benchmarks](benchmarks-before-0.5.0.md) has the figures since. An earlier prototype had paid about 150 ms more than for a rack loss.
