# A lost, slow or overloaded leader

## Problem

At 1,000 nodes, losing the leader with a rack cost 2.3 s: the election took 580 ms, and the new leader 730 ms more to declare the rack down. Four more faults came from the same runs:
a slow leader stayed, cut-off gateways caused elections, starting gateways delayed nodes, and connecting clients got a node evicted. The runs of a table alternated or ran side by side,
and "old" is `4e7be89`.

## The leader's loss

`BenchmarkFailoverAtScale` has 1,000 production clients, 20,000 shards and five controller processes, here all on one 8-core VM, which they saturate.

| ms after the fault | Elected | All reconnected | Verdict proposed | Gateways have the promotions |
|---|---|---|---|---|
| Silent leader, old | 86, 78, 76 | 415, 392, 400 | 587, 612, 669 | 732, 758, 785 |
| The same, new | 100, 105, 103 | 176, 190, 190 | 150, 171, 157 | 434, 473, 367 |
| With a second controller, old | **793**, 66, **600** | 1,239, 393, 848 | 1,338, 608, 912 | 1,558, 740, 1,062 |
| The same, new | 110, 117, 100 | 284, 296, 174 | 141, 156, 143 | 306, 510, 258 |
| Crashed leader, old | 92, 117, 100 | 480, 539, 433 | 727, 690, 673 | 896, 850, 837 |
| The same, new | 149, 127, 130 | 210, 167, 263 | 260, 214, 227 | 359, 344, 383 |

The last column includes the changes to the distribution (`failover-at-1000-nodes.md`). There were three causes.

**The new leader built its placement indexes after the election.** That took 207 to 338 ms (`BenchmarkTakeOver`), before it greeted any node. It then counted that time as its own jitter,
which doubled into the probe timeout. Followers now keep a `Planner` current, which left 33 ms. Most of that was a review of all 20,000 shards; reviewing only the unsettled ones leaves 1.1 ms.
The `Detector` is still built anew, so that a follower needs none of its history.

**Evidence began with the sessions.** Nodes now send their suspicions to every controller instead of a flag. A follower runs the detector's own probes over the idle connections, and hands the evidence to
its leadership. The verdict is then proposed before most sessions are open. A node that cannot be probed that way, because it has crashed or runs the old release, keeps the earlier rule: most nodes must have connected.
Heartbeats to followers would have given them each node's jitter too, but cost five times the packets, and were not built.

**Three survivors blocked each other.** Each candidate kept its own pre-vote, and waited 60 ms for the lost voter before it released it, for 5 ms. They could repeat that until Raft's timers ended it. Now no request waits for
another. A candidate yields to one with a longer log or a lower id, and that one names its supporters, which frees those who had supported them. A model of 2,000 schedules ends within 40 ms, with one winner.

A silent leader is replaced 20 to 40 ms later than before, because a follower first waits for its probe. With nine nodes, `scenario leader-silent` therefore takes 150, 150 and 155 ms
instead of 138, 126 and 147. The opening of 1,000 sessions is now the longest step, and delays the verdict by up to 50 ms if the probes
time out during it.

## Evidence for an election

| Option | Verdict |
|---|---|
| Reports of two processes | Not built: two cut-off gateways are two processes |
| Reports of nodes only | Not built: with one client behind a gateway, no node waits for the rack |
| Two locations, and the follower's own unanswered probe (chosen) | It is the detector's rule at half its timeout, with its second opinions |

A query for the leader is no longer evidence, since any starting process sends one. `scenario cut-off-gateways` pauses the leader eight times for 90 ms: 2, 3 and 3 elections before, and none now.
The old release's flag still counts during an upgrade.

## A slow leader

An idle leader writes nothing, and cannot tell its own slow link from everybody's. So every controller commits an empty transaction twice a second, pings the others ten times a second, and
compares itself with their answers. Nothing is stored, and the old release ignores the new field.

| `scenario`, six nodes, load average 20 to 40 | Handover, ms | Longest wait when a node then goes silent, ms | Old |
|---|---|---|---|
| `slow-leader-disk`: syncs of 900 ms | 1,431, 1,474, 1,529 | 111, 137, 121 | 3,737, 3,746, 3,734 |
| `slow-leader-network`: 100 ms late | 1,714, 1,627, 1,699 | 124, 131, 127 | 810, 815, 801, and twice a healthy node evicted |

With the leader's real disk capped at 20 operations/s, two clusters handed over after at most 1.9 and 2.0 s. A third did too, and the old version did not.

These were chosen by reasoning, and are tests of `core/election`:

- **A clipped mean of 3 s.** A minimum or median misses packet loss. A high quantile fires when a failover keeps the leader busy for 300 ms.
- **`TimeoutNow` directly,** with the entries held back. Raft's own transfer runs on the goroutine that waits for the disk.
- **A shortage of CPU time looks like a slow network,** and would follow the leadership. So only a minority gets that verdict, and its backoff doubles.

**A busy leader.** At 1,000 nodes the leader twice handed over within 3 s of a rack's return, with round trips of 20 ms against 3. For those 3 s its process had used 1.4 and 1.2 cores instead of 0.5, and its
machine up to 3.7, for 8,000 to 31,000 packets a second each way. The backoff had assumed that such a handover is harmless, but it reopens 1,000 sessions in the middle of the work.
A round trip may now also take 50 ms for each core that the process used in the same 3 s, which gives 70 and 60 ms there. CPU time covers failovers, storms and collections alike, and another process's load does not raise it.
Skipping the samples of a busy leader was rejected, since one that is always busy would never hand over. `TestOwnWorkGetsNoVerdict` has these loads; the change has not run at 1,000 nodes.

Not detected: a link that is narrow but not full, and loss below about 10%.

## Elections with slow disks

A test on a busy machine once had no leader for 19 s. That was the test's fault: it had disabled Raft's timers, and with them the successor's heartbeats. But delaying every commit of the controllers' databases
then showed a real fault, which Raft's fixed timers cause. A candidate and its voter each store the term and the vote in three commits, and the candidate gives up after 300 to 600 ms.
**From about 100 ms per commit, every election timed out.** One slow survivor of three was enough.

The candidate's timeout is now at least eight commits, of its own disk or of the slowest voter that it needs. A controller that supports a candidate does not compete for that long. The latency is the shorter of the last
two commits, so one stall does not count. Nothing changes below 12 ms per commit, and the timeout only from 38 ms.

| Seconds from the leader's crash until another serves, 3 runs | 50 ms per commit | 100 | 200 | 400 | 900 | 1,800 |
|---|---|---|---|---|---|---|
| Three controllers, before | 0.5 | 2.6, twice **none in 60** | **None** | **None** | **None** | **None** |
| The same, now | 0.5 | 1.0 | 2.0 to 2.3 | 4.2 to 4.7 | 18 to 29 | 46, 56, **none** |
| Five controllers, before | 0.5 | 0.9, 1.6, **none** | 1.5, twice **none** | **None** | **None** | **None** |
| The same, now | 0.5 | 1.0 to 1.1 | 1.8 to 2.0 | 3.6 to 3.9 | 18 to 20 | 39, 40, **none** |
| One slow survivor of three; the vote call's timeout follows the latency | 0.4 to 1.2 | 0.7 | 1.3 | 9.0 to 9.1 | 16 to 22 | 36 to 55 |
| The same with a fixed 8 s (chosen) | 0.3 | 0.5 to 0.6 | 1.2 | 2.5 to 2.8 | 7.4 to 7.5 | 37 to 41 |

The roofline is about nine commits in sequence. From 900 ms per commit it takes twice that or more, which was not explained.
**Wrong guess:** that the latency was not yet known. A longer wait before the crash changed nothing.
`TestControllersWithSlowDisksElectALeader` fails without the change. Doubling the timeout after each failed election was not built, because it would also delay the retry of an ordinary split vote.

Three smaller faults came from the same runs, and from stalls of up to 2.5 s injected into all of the package's tests:

- If both followers were still in the backoff of an earlier verdict, a leader with a hung disk had no successor. It now takes a faster one after 1.5 s of evidence. A slow controller yields only if it has a successor.
- One stall of all disks postponed the next probes by four times its length, and hid a hung disk for that long.
- A repeated `remove-controller`, as a node sends after a second or an election, reported that the controller did not exist. A repeated `add-controller` was refused while the new controller wrote to its disk.

## Starting gateways

Their whole states drained the 48 MiB/s that all deltas share: 1,000 states of 600 KiB take 12 s, which fits the 12.5 s that a node's restart took. Their handshakes also filled the nodes' queue.
They now get only spare bytes and their own queue, at most 500 handshakes a second, and one registration entry per 300 ms.

`BenchmarkGatewayStorm` starts 1,000 beside 1,000 nodes, and injects its fault 500 ms later. Its state is much smaller, so **it does not reproduce the 12.5 s**; `TestStartingGatewaysDelayNoOtherSession` covers that size.

| 16 cores of a busy machine, ms | Old | New |
|---|---|---|
| A silent rack, without a storm | 314, 276, 286 | 275, 230, 203 |
| The same in the storm | 570, 379, 372 | 270, 267, 255 |
| A node's restart in the storm | 126, 195, 191 | 134, 100, 122 |

The new version missed the limit of 100 ms more where the machine lacked CPU time. The rack took 283 and 418 ms at a load average of 65, and 352 to 519 ms with all processes on one 8-core VM
(old: 369 and 350). On a 32-core VM whose host withheld much of its time it took 799 and 641 ms (old: 590 and 416), and one run of each version timed out. Those two were not explained.
Where it was traced, the storm had raised the leader's jitter to 20 to 40 ms, and the verdict took 30 to 55 ms longer.

The steps were compared on the 8-core VM with a first version of the benchmark, which ran the gateways in the nodes' process. That starved the nodes, and once evicted 276, so it overstates every row.

| ms | A node's restart | A silent rack |
|---|---|---|
| Old | 3,907, with an election | 1,664 |
| New distribution | 3,136 | 851 |
| With spare bytes only, and their own handshake queue | 1,145 | 1,255 |
| Also the rate of handshakes, and shared entries | 588, 557 | 574, 357 |

**Wrong guess: that separate queues were enough.** A profile then showed handshakes as 54% of the controllers' CPU time. The next item was the whole state, encoded again after each registration's entry.
**Roofline:** at about 1 ms per handshake, the storm costs each controller one second of CPU time, which the rate limit spreads over half a core. With both ends of all 5,000 handshakes on one machine it computes to 10 s.

## Connecting clients

Ten secure nodes and three controllers shared four cores of a VM. While 19,000 clients connected, the old version evicted a healthy node, and its p99 stayed at 170 to 305 ms for 7 s. CPU permits protect a node's own
goroutines, but let handshakes fill every core. The other nodes on the machine then run late, and their jitter switches the early verdict off. A handshake's permit now stays idle afterwards, in proportion to
its work, so that this part of the handshakes gets an eighth of the cores.

A throw-away client opened all connections at once, each for one write, beside 1,000 writes/s. One node was paused meanwhile. Without a storm that costs 124 to 144 ms.

| Longest wait around the failover, ms | Runs | All connected after, s |
|---|---|---|
| 1,400 clients, as many per node as 20,000 on 150 nodes: old | 327, 618, 434 | 0.6, 0.8, 0.7 |
| The same, new | 203, **261**, 182 | 0.8, 0.7, 0.7 |
| 19,000 clients: old | 866, 927, 836 | 7.3, 6.1, 6.2 |
| The same with an eighth (chosen) | **295, 300, 245** | 7.8, 7.9, 6.1 |
| The same with a sixteenth | **279**, 186, 190 | 13.4, 12.9, 12.1 |

No healthy node was evicted in these runs. The bold ones miss the limit of 100 ms more. `BenchmarkRackReconnection` is unchanged: 0.81, 1.02 and 0.80 s against 0.90, 0.93 and 1.04.

**Profile** of the first two seconds, with a sixteenth and six nodes on two cores: handshakes 19%, the rest of a new connection's first read 12%, accepting 6%, garbage collection 8%, scheduling about 25%, and requests 24%.
**Roofline:** a client costs about 1 ms of CPU time, so 19,000 need 4.75 s of four whole cores, and any idle time for the other work lengthens the storm. Shares of 1/32 and 1/64 did not shorten those first seconds.
Limiting the rate of accepts would, but connections would then wait in the kernel's FIFO backlog, which [is metastable](metastable-overload.md#tls-handshakes), and so would health checks. It was not built.
