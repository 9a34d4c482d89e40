# Node sessions with the leader

## Problem

After a silent loss of the leader and a rack, removals must commit within 2 s. The new leader gives nodes 800 ms to connect, which leaves about
1.1 s for the election. A closed session counts as a crash, so a node must not close one on suspicion. 1,000 sessions must fit in one core.

## Decisions

`handshake-storms.md` and `state-distribution.md` describe later changes to the dialling and the deltas.

- **Finding the leader.** Trying addresses in turn costs a dial timeout per silent address, and polling adds its interval. Neither was built. A node dials all
  controllers at once, and each holds the connection until it wins an election. The old session stays open until the new one is accepted.
- **Election timeout 300 ms.** hashicorp/raft notices silence after one to three timeouts. In 20 runs with 150 clients, all were connected to the new leader
  after 453 to 812 ms, and had the removals after 1,248 to 1,656 ms. The grace period is the larger part. A split vote would add 300 to 600 ms, and could pass 2 s.
  An idle group of five held one leader for 11 minutes at load averages of 40 to 210 on 32 cores. Links with 2 to 5 ms of delay were not measured.
- **Distribution.** A delta is encoded once, on every controller, into a history of 8 MiB. Each session's goroutine reads from it, so a blocked node costs no queue.
  Chunks of 128 KiB keep a large state on a slow link from looking like silence, which would restart the transfer forever.
- **Heartbeats** call the leader machine under a mutex on the reading goroutine, instead of waking an event loop.

## Threads

The first four runs at 1,000 nodes used 0.68 to 1.22 cores when idle. `perf` put 55% in `runtime.findRunnable`: each heartbeat woke an idle thread. Alternating runs
at load averages of 75 to 180:

| `GOMAXPROCS` | Idle cores | Rack loss, ms | Registration, s |
|---|---|---|---|
| 1 | 0.47, 0.47, 0.45 | 605, 805, 798 | 4.9, 13.1, 8.7 |
| 2 | 0.61, 0.53, 0.49 | 404, 635, 505 | 1.5, 3.2, 3.6 |
| 4 (chosen) | 0.73, failed, 0.55 | 255, failed, 424 | 1.3, failed, 2.3 |
| 32 | 0.97, failed, 0.97 | 471, failed, 464 | 1.2, failed, 1.8 |

Two consecutive runs timed out waiting for a writable index, and left no logs. The cause is unknown. The simulated sessions neither reconnect nor re-add copies,
so one election or a stall of the benchmark process would explain it. The nine runs with 4 threads that followed passed. The benchmark now prints the controllers' logs
on a failure, and the leader logs each liveness change. The limit for a hung log write was raised from 0.9 to 2 s as a precaution against a shared disk's stalls.

With 6 nodes the idle leader still uses 9 to 11% of a core at any thread count, and a follower 1%. It is spread over an estimated 300 wake-ups per second (Raft heartbeats,
the 10 ms tick, sessions), with a third in the runtime's `sysmon`. Not optimized.

## Bugs

- A controller that had moved to a new address won the election that its own restart caused, and no node could find it (3 of 12 test runs). A node whose
  `--controllers` omitted the leader had the same fault. Followers now refer nodes to the members and the leader that they know.
- A runbook rehearsal showed `status` printing "No problems" while a full disk refused writes. The leader now reports the disk flags of each heartbeat.
