# TLS handshake storms

## Problem

At 1,000 nodes with TLS and default timeouts the control plane collapsed (`full-scale.md`). A node that lost its leader dialled all five controllers, so each did
1,000 handshakes during the election. A follower also held each abandoned connection for seconds without reading it, which is the likely reason why one ran out of file descriptors.

**Roofline.** One core needs over a second for 1,000 handshakes. The election timeout is 300 ms and the new leader's grace period 800 ms, so no ordering of that
work fits. It has to happen at another time.

## Options

`BenchmarkLeaderChangeAtScale`: 1,000 production clients, and five controllers on one core each. No node fails. First on a machine with a load average of 70 to 130,
three alternating runs:

| Variant | All reconnected after a leader's pause, ms | After its crash, ms | Nodes declared down |
|---|---|---|---|
| Client backoff only (old) | 1,423, 2,174, 1,833 | 13,168, 2,100, 1,466 | 134, 0, 88 |
| With a limit on concurrent handshakes | 1,863, 3,355, 1,929 | 2,519, 2,334, 1,465 | 243, 462, 214 |
| With idle connections too | 879, 755, 650 | 760, 771, 908 | 0, 0, 0 |

**Wrong guess: that the limit was the fix.** Alone it made things worse. Unlimited handshakes all finish together, but queued ones finish in turn, and the grace period
ended 300 ms after half of the nodes had connected. The leader now extends it while nodes keep arriving.

Then on a 32-core EPYC VM that ran only these variants (commits `7d0fdfc` and `e385396`, alternating). A restart of all controllers leaves no idle connection.

| Variant | Start of 1,000 nodes, s | Pause, ms | Crash, ms | Declared down | Restart of all, s | Declared down by it |
|---|---|---|---|---|---|---|
| Old | 3.0, 2.6, 2.4 | 3,310, 2,674, 2,235 | 2,027, 2,080, 1,319 | 121, 32, 0 | not run | |
| New | 3.8, 3.6, 3.8 | 625, 863, 690 | 728, 755, 914 | 0, 0, 0 | 1.8, 1.5, 1.7 | 0, 0, 0 |
| New without the longer grace | 3.2, 3.0, 3.4 | 667, 567, 833 | 787, 551, 830 | 0, 0, 0 | 1.9, 1.5, 2.0 | 257, 156, 254 |
| New without the limit | 2.4, 1.8, 2.0 | 912, 557, 720 | 689, 878, 987 | 0, 0, 0 | 1.2, 1.2, 1.3 | 0, 0, 0 |

So the idle connections are the fix, and on controllers the limit only costs time in this benchmark. It stays there as a bound on the run queue; its measured gain is on nodes, below.

- **Idle connections.** A node keeps one to each controller, and it outlives a leadership. It carries nothing until the node loses its leader. The node then sends a query on
  each, and redials one that stays silent for 500 ms, since it may be half-open.
- **The limit** is 8 handshakes per thread, at most 32. The acceptor reads the ClientHello and then waits, so Raft's dials mark themselves through ALPN and skip the queue.
  A permit expires after 200 ms, or paused peers would hold them all. Anyone can set the mark: this protects against load, not against an attacker.
- **Timeouts.** The 800 ms for a whole dial became 500 ms for TCP and 5 s for the handshake, so a client no longer abandons work that is queued.
- **Session resumption** was not built. It saves the signatures but not the key exchange or the packets, and does nothing for a first connection or a restarted process.

## The mesh

A node that starts to take requests dials nearly every other. `BenchmarkMeshDialStorm` has both ends of 1,000 dials on one thread; three alternating runs:

| | Longest round trip on an established connection, ms | Failed dials |
|---|---|---|
| Unlimited | 621, 748, 660 | 478, 427, 477 |
| Limited in both directions (chosen) | 187, 201, 183 | 0, 0, 0 |

The first row exceeds the failure timeout. Dials between nodes that share a shard skip the queues. A link no longer takes a relay while its handshake is queued, since the relay
needs up to two more. TCP keepalives on the mesh went from 15 s to 2 min, and redials of a dead node from 20 ms to at most 80 ms. These four were not measured by themselves.

Whole clusters did not separate the variants. With 200 nodes on 18 cores and 3,600 requests/s from a cold start, the longest wait was 571, 144 and 207 ms without the limit, and
122 to 320 ms in six runs with it; nothing was removed. One more run, at a load average of 200, had 5 nodes declared down and recovered within 7 s. On 6 cores, 2,400 requests/s
saturated the CPU, and every variant removed copies: from 1 to 515, in no order. A limit inside a process does not help when the kernel does not run it.
