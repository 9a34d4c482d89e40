# Running on 150 and 250 machines

The figures are in `previous-release/benchmarks.md`. This page has what stood in the way.

## Why p99 is 73 ms and not 25

**Profile** of a node at full load (8 cores; 0.95 cores in the profile): event loop 34% (of which socket writes 12%), HTTP 24%, Go scheduler
16%, socket reads 14%, log writer 11%, engine 5%. On the machine, syncset took 117% of a core and the two processes of the VM's network
tunnel 72% and 61%, with more in the kernel. The machine sent 14,800 packets/s for 2,800 requests/s.

**Roofline.** A write needs three round trips in sequence (client, forward, the slower of two replicas) and an fsync of 1 to 2 ms. A bare
TCP round trip from a client measured p50 4.7 ms and p99 22 ms under this load, so the network alone gives a p50 of 14 ms or more and a p99
above 25 ms. At a twelfth of the load the p99 was already 21 ms. The gates add up to 3 ms each.

The packets cannot be batched away: a node pair carries 19 forwards a second. Routing forwards through a 12 x 12 grid was computed, not built.
Per 3 ms a node has 17 messages; two hops make 34 over 24 links, about 18 packets, which is no gain and one more round trip. Only clients
that know where primaries are would remove the forward, and stock clients do not.

Bare TCP acknowledgements are 15% of a node's packets at that rate per pair (20 nodes in namespaces: 4,636 of 29,845 in 10 s). Clearing `TCP_QUICKACK` after each
write left 4,506, in one run, so they presumably come from the 40 ms timer. It was not kept.

**Alternatives**, on 30 machines at the same load per node, one run each:

| Alternative | p50 ms | p99 ms |
|---|---|---|
| 4 cores, default | 17 to 19 | 43 to 49 |
| 4 cores, no batching | 21.8 | 69.6 |
| 4 cores, 4 peers per node | 19.2 | 52.2 |
| 8 cores, default | 14.2 | 41.5 |
| 8 cores, `--max-batch-interval=1ms` | 14.7 | 38.9 |
| 8 cores, `GOMAXPROCS=4` | 13.6 | 35.6 |

## Why 8 cores

On 150 machines of 4 cores the cluster served 350,000 writes/s without an eviction, at 65 to 70% CPU and a p50 of 37 ms. But 20,000
connections at 420,000 requests/s allow a mean latency of only 48 ms. Three of 40 generators fell behind, one by 3.6 s (overall p99 3.4 s); with 60
generators two still did (p99 1.8 s). So 4 cores did not hold the load open-loop. With 8 cores none fell behind.

## Waits in a rack loss

The same limit shapes them. While 30% of the shards wait, every connection soon holds a blocked request, and the rest queue in the generator;
then the backlog drains with the 15% of capacity that is spare. The silent loss costs the 600 ms timeout, about 100 ms of sealing and committing, and
that queue: 1,097 ms. One node of the rack was declared down 200 ms after the others. With 5% of the load, on 30 machines, it took 732 to 784 ms; with the full
load per node on 30 machines, 691 ms (one generator). A shorter timeout was not tried at this scale: the steady run already saw stalls longer than 600 ms.

## The stall in the steady run

At second 283, seven of the 150 nodes lost primaries within 1.2 s and three were briefly removed as replicas. No log names a cause, and no node was declared down.
A stall of a shared host would fit; that is a guess.

## 1,000 nodes

1. **The control plane collapsed**, with 2-core controllers, default timeouts and TLS. The first leader lasted 1.2 s. Every node then dialled all five controllers, gave up
   after 800 ms and dialled again at once, so controllers spent their CPU on handshakes that nobody waited for; one ran out of file descriptors. The benchmark with
   1,000 simulated sessions on loopback had not shown this.
   - Fix: an attempt that timed out is followed by a random delay of up to half the search's duration (at most 2 s); a node does not redial a leader that
     has just answered; followers hold a connection for 6 s instead of 2.
   - The second run also had 4-core controllers, 2 s timeouts and nodes starting over 5 s, so the fix's own share is **not known**. Handshakes still compete with Raft
     for the controller's CPU; limiting them on the controller is the next step.
2. **The rack loss took 3.9 s.** Six Raft entries carried 6,000 removals and 2,000 promotions, and the leader sends each to all 900 nodes: by estimate several hundred MB through one
   tunnel. Sending each node only the shards that it holds or has recently used would cut that; it is not built.
3. **`verify` failed** with "node is overloaded" for the last shards: its own requests tripped admission control, and it did not retry. It now does; that is
   tested only against a fake backend.

That run had four nodes on each of 250 4-core machines, at 55,000 writes/s: leader 0.63 cores, 968 peers and 137 MB per node.

## 1,000 nodes at default timeouts

`handshake-storms.md` and `state-distribution.md` have the fixes for items 1 and 2, with their profiles, rooflines and alternatives. With them the cluster formed in 1.5 s, a rack loss
took 1.1 s, and `verify` completed. The machine budget allowed one run, on 100 machines instead of 250, at 10,000 writes/s, so the comparison with 3.9 s is not at equal load.

What is left of the power cut's 1,113 ms: the nine entries spanned 350 ms, the slowest node applied the last one 475 ms later, and the slowest re-sync took 214 ms. Ten nodes
share three cores there, and each applies the whole delta.

Three things went wrong:

1. From 7 to 17 s after the partition healed, at least 30 requests waited 0.6 to 1.4 s, one 4.3 s, and two timed out at 5 s. In that time a healthy node outside the rack was twice removed as a
   replica, and resets from its machine reached a machine of the rack in the second in which the waits ended. That fits a machine-to-machine tunnel that stayed down. Relaying should have hidden it
   after 300 ms. The 650 ms and 4.3 s waits were later reproduced on one machine and fixed (`link-relay.md`); this run was not repeated.
2. Eleven of the 100 resumed nodes were declared down once more, within a second of returning. `state-distribution.md` analyses this and the 475 ms.
3. Eleven replicas were removed and added again in the first second of load, while the nodes dialled each other.

## How far the 150-machine figures carry over to later code

The machine budget did not allow a second run on 150 machines. Instead `cb09abb` and `3bf3c7e` ran alternately on the same ten 4-core machines, at the full load per node, for
6 s each. Latency is that of the slowest of three generators, and CPU that of the median node process.

| | `cb09abb` | `3bf3c7e` |
|---|---|---|
| p50, ms | 17.7, 18.6, 18.7 | 17.5, 18.6, 16.6 |
| Write p99, ms | 31.9, 37.4, 33.8 | 31.9, 35.1, 29.3 |
| Cores per node | 0.91, 0.88, 0.88 | 0.97, 0.94, 0.94 |

Nothing suggests that the steady targets would be met now. Ten machines do not show the cost of sparse forwarding, so this is no substitute for the run. Another set of
ten machines gave `3bf3c7e` a p50 of 22 ms and p99s of up to 48 ms, so figures from different sets cannot be compared closely.
