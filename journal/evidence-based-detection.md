# Failure detection from evidence

## Problem

A silent rack cost every affected write the fixed 600 ms timeout, plus about 40 ms. The limit is now 200 ms. Safety depends on no verdict, so a short
timeout only risks wrong evictions, and those must stay at zero on a quiet, a jittery and an overloaded network.

## Options

**Short fixed timeouts** (`f56002f`, reverted by `746d9d6`): heartbeats every 25 ms, 150 ms at the controllers, 200 ms at the nodes.

**Evidence** (chosen). A node pings a peer whose reply is overdue against the link's smoothed latency (at least 20 ms), and reports it if the ping is overdue too.
The transport answers pings, and a connection's reader answers the leader's probes, so neither waits for an event loop. When two racks agree, the leader probes the suspect and then
its rack. The probe's timeout is at least 60 ms and grows with jitter: the decaying peak of late heartbeats, slow probe answers and each process's own timer lateness.

| Three runs each, unless there is one figure | Fixed | Evidence |
|---|---|---|
| Quiet: longest wait through a silent rack, surviving nodes' clients, ms | 179, 182, 183 | 164, 151, 146 |
| Jittery, no fault: nodes declared down | At least 6 in 60 s | 4 in 10 minutes at first; 0 with the rules below |
| Jittery, no fault: time with all copies | At most 74% | 99.4% at first; then 100% |
| Jittery, silent rack: longest wait, ms | 566, and a healthy node evicted | 673 |
| Twice the capacity for 20 s: entries that declared nodes down | 27, 30, 29 | 0, 0, 0 |
| The same: Raft entries | 635, 725, 793 | 0, 0, 0 |
| Heartbeats a second at 1,000 nodes (computed) | 40,000 | 10,000 |

Quiet is 30 nodes, 3,000 shards and 10,000 writes/s on disk, on an otherwise idle 32-core VM (`f56002f` and `746d9d6`). Jittery is `benchmarks/lossynetwork`:
10 to 30 ms each way and 1% loss, with real TCP, 30 nodes and 500 requests/s. Overloaded is `scenario overload` with six nodes on two cores. The last two ran
on a machine with a load average of 50 to 130, and the overload runs used the code of `197612a`.

## Rules that came from failures

- **A stall without warning.** Six nodes on two cores at 80% load: in one of three runs a flush or collection stalled a node for about 150 ms, and it was evicted for 30 ms.
  The peak of the timer's lateness had not predicted that. Its mean does: 0.5 to 1.0 ms on 30 nodes with spare cores, and 3.4 to 18 ms on the shared ones.
  A mean above 2 ms now disables the single-node verdict for 30 s. A whole silent rack still counts, because stalls are independent and a power cut is not.
- **TCP's backoff.** On the jittery network the plain 600 ms rule evicted a node after 136 s. Two consecutive losses are enough to explain that. The rule now applies exactly only
  while a peer waits for the node; otherwise the timeout grows by four times the cluster's jitter.
- **Congestion.** In the same run the packet forwarder stalled for about a second, and one rack was evicted for 1.2 s, presumably by the early verdict. Unanswered probes in more than two racks now block early verdicts.
- **A flood of reports.** At 1,000 nodes, 900 observers that repeated their suspicions every 20 ms delayed the leader's heartbeat processing by 250 ms, and the failover took
  688 to 1,014 ms. The interval now grows with the cluster, to 100 ms. With cheaper copies of shard records (58 to 38 ms for a rack's entry), the next run took 357 ms. Both were on the shared machine.

## A wrong verdict is cheap

A verdict from evidence is provisional until the silence reaches `--failure-timeout`. Until then no failure is counted, so the next heartbeat readmits the node. Its
late heartbeat raises its jitter, so the next stall evicts nothing. In `node-stall`, which pauses a node for 300 ms, the copies were missing for 203 ms. A longer pause is damped as
[before](flapping-nodes.md). A restarted node starts with a jitter of 300 ms, which decays to nothing in about 12 s.

The promotions' entry no longer waits for the 20 ms batch interval once the last seal reply has arrived. It now follows the verdict by 4 to 25 ms instead of 21.

## Results of the final rules

[Benchmarks](benchmarks-before-0.5.0.md#failover-on-one-machine) has the waits. `steady` ran for 30 minutes without any event at `746d9d6`, and again at `2cb273f`, at load averages of 20 to 230. The gray failures ran three
times each at load averages of 35 to 50: no healthy node lost a copy, and the p99 ratios were at most 1.3. `flapping-node` now costs 120 to 128 ms instead of 600.
The earlier tables for 150 nodes on one machine are in [those of `c95852f`](previous-release/failure-scenarios.md), the last commit with `--disable-batching`.

## Considered and not built

- The kernel's acknowledgements would tell a stalled process from a dead machine, but not a paused process from a stalled one, nor a stolen vCPU from a power cut.
- A longer timeout for every single node. An earlier prototype gave one wrong verdict in 30 minutes on VMs, when the hypervisor stole 42% of one machine.
  That much steal should show as a shortage of CPU time here; it was not reproduced.

## Limits

- An idle cluster has no observers, and waits for `--failure-timeout`.
- With two racks, the loss of one leaves observers in only one, which is not enough.
- After a 7 s pause of a whole secure cluster on two shared cores, at a load average above 100, one of three runs had no event. In one, a primary removed four copies for 100 ms. In the third, a starved node exceeded
  the 600 ms timeouts of its primaries and of the leader. None of these came from the early verdict.
- `lossynetwork` forwards about 10,000 packets a second per core. At 2,000 requests/s its queue overflowed and the cluster never recovered, so the jittery runs use 500.
