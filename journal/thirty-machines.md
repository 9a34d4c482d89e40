# Rack faults and latency on 30 machines

[Benchmarks](benchmarks-before-0.5.0.md#thirty-machines) has the set-up and the tables. The machines were noisy: hashing 300 MB took 0.54 to 2.39 s on the 30 nodes, and the
hypervisor withheld up to 23% of a node's CPU time and 33% of a generator's.

## Steady latency: missed

The target was 0.7x the previous release's p50 and p99 for direct clients, and 0.45x through gateways. The result is 0.99x and 0.87x, and 0.64x and 0.70x.

The generator with 33% steal fell up to 2.6 s behind its schedule, in runs of both releases. It was dropped afterwards, and its load stayed in these runs:

| p50, p99 in ms | Nine generators | All ten | Node CPU-seconds in 12 s |
|---|---|---|---|
| Previous release | 23.7, 85; 24.7, 67; 23.7, 57 | 24.8, 93; 26.2, 2,572; 23.9, 58 | 332, 352, 323 |
| Direct | 23.4, 74; 24.2, 58; 21.8, 52 | 24.1, 75; 24.8, 60; 22.3, 143 | 337, 325, 334 |
| Gateways | 15.2, 48; 16.3, 47; 15.0, 41 | 16.1, 128; 16.9, 47; 15.9, 2,195 | 283, 274, 344 |

Our first reading of these runs was wrong. One generator's own figures showed gateways as slower than direct clients (25 against 17 ms). The merged histograms show the opposite.

**Roofline.** `OPTIONS /` on a loaded node, from nine loaded generators, had a p50 of 2.5 to 6.9 ms (median 3.4) and a p99 of 12 to 17 (median 14). A direct write has three such
round trips in sequence: client to node, node to primary, and primary to the slower of two replicas. A gateway's has two. That is at least 10 and 7 ms before any fsync or batching, against targets of 16.6
and 10.7. For the p99, the gateways' target of 30 ms is about two slow round trips and nothing else.

**Profile**, 6 s at that load (commit 33a46a3). A node uses 0.71 cores: system calls 29%, futexes 6%, and no other function above 2.1%. By caller, the event loop has 42% (sending frames 14), HTTP 16% and the log 13%.
A gateway uses 0.74 cores: system calls 41%, HTTP connections 61%, and its event loop 17%. The network's tunnel takes another 0.85 cores of each node's machine. The machines are 26 to 64% idle, so the
latency is waiting for packets and wake-ups, not CPU. [Polling](polling.md), which triples the efficiency on a fast network, stays off at this latency.

**Alternatives**, one run of 9 s each, nine generators:

| Variant | p50, p99 ms | Against the default |
|---|---|---|
| Clients that send each request to its primary | 13.1, 50 | 0.56x and 0.87x of direct. It has one round trip less, so it meets the p50 target of direct clients and not the p99 |
| Gateways with `--max-batch-interval=0` | 13.3, 44 | 2 ms off the median, and the same p99 |

Neither reaches the target. The gateway's default is unchanged, since one short run does not justify giving up its batching at higher rates.

## Faults

All nine faults met their targets. Through gateways alone the worst second's p99 was 161 to 162 ms for a partition, 128 to 138 for a power cut and 247 to 262 with the leader; direct clients of surviving
nodes were within 11 ms of that. Direct clients of the lost rack were not part of this run. On one machine they wait for one timeout of their own.

- **A needless election** followed two of the three faults with the leader, 13.4 s after the cut. That is when TCP retransmits the deposed leader's last heartbeats. Followers took their
  connection for the current leader's, and its end for a crash. No node was evicted. A request of an earlier term now counts as no contact (a268df4).
- **Three writes ended as unknown** in one second, eight seconds after a rack had restarted, when primaries were being handed back. None was lost or applied twice. The cause was not established. A restarted copy
  cannot vouch for requests from before its verification, which would fit.
- The fill used 2 KB documents, so that 3 GiB per node took under a minute. The index had no retention.

## Thirty minutes without a fault

151 million requests at 33a46a3, with 97 million documents read back: 0 lost, 0 stale, 0 wrong. Nodes peaked at 717 to 898 MiB of their 1,024.

- The control plane's state did not change for 29 minutes 24 seconds. Then the provider lost one node's virtual machine. That verdict was right, but it makes the run 36 seconds short of 30 fault-free minutes.
  Its direct clients waited 1,061 ms, one timeout. The longest wait of the others in that second was 253 ms.
- One needless election occurred, among controllers with one core each. It evicted nobody. Its cause was not established.
- The overall p99 of 117 ms and the longest wait of 1.6 s come from one generator that fell behind. The other eight had a p99 of 60 to 81 ms. That is more than the 45 ms of the earlier run, and
  was not investigated; the data had grown, and the machines' speeds vary.
- The jittery network was not repeated on these machines, for lack of budget.
