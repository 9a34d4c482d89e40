# Measuring failures with 150 nodes on one machine

The published figures are in [previous-release/failure-scenarios.md](previous-release/failure-scenarios.md), and [rack-crash.md](rack-crash.md) analyses the missed ones. The trial runs below were single runs on a
machine that other work kept busy (load average 40 to 180), so differences under a factor of two mean little.

## The first runs measured the machine

At 19,000 requests/s the first run had a median latency of 198 ms without any fault, and 11 healthy nodes were declared down.

| Step | Median latency | Longest wait in a rack crash | Notes |
|---|---|---|---|
| One shared virtual disk | 198 ms | 1,550 ms | 22 Raft entries, 11 healthy nodes down |
| tmpfs | 127 ms | 1,425 ms | **Wrong guess:** the disk was not the main cause. No healthy node was declared down |
| tmpfs, one session per process | 21 ms | 281 ms | On the disk instead: 51 ms |
| And a timer slack of 1 ms, at 18,300 requests/s | 7 ms | | Server CPU fell from about 20 cores to 16 |

- `vmstat` showed 250 runnable threads while a quarter of the CPU was idle. The kernel's autogroup scheduling gave all 155 processes
  together the weight of one shell session. `setsid` gives each its own, as separate services would have.
- `perf` then showed 15% of the nodes' CPU in the Go runtime's `sysmon`, which polls every 20 us after each wake-up. A node with 120
  requests/s wakes for every message, so batching amortizes nothing: an operation costs about 0.9 ms of CPU over all processes.
  An inherited timer slack slows that polling. Both changes are `devcluster.Options.IsOversubscribed`.
- A stall of 200 to 300 ms remained, about 7 s into every run. **Wrong guess:** all nodes zeroing their next log segment at once.
  A long run showed it repeating every 4 s, and the generator's own send delay had a p99 of 60 to 270 ms, which pointed to the
  generator's garbage collection. The command now collects only at a memory limit. Segments were reduced to 1 MiB in the same change,
  so the gain of each alone was not measured.

## Bug: a new leader waited 800 ms for nodes that were known to be dead

`leader-partition` first gave a longest wait of 2,001 ms. The timeline showed the election at 842 ms, removals from 960 ms on, but the
rack declared down only at 1,655 ms: promotions waited for the whole reconnect grace period, although primaries had already reported
all 15 nodes.

| Option | Verdict |
|---|---|
| Shorten the grace period for all nodes | Rejected: it exists for healthy nodes that are slow to find the leader |
| Believe a primary's removal request at once | Rejected: a primary that is cut off accuses healthy nodes, and just after an election none has a session |
| Believe it if the node has no session 150 ms after most nodes have one | Chosen. It needs two independent signals, and a mistake costs only a removal |

From election to the rack being declared down: 813 ms before; 280, 393 and 450 ms in the next three runs that were inspected.

One trial after the fix still waited 2,314 ms. The first new leader lost its lease after 310 ms and a second election followed. The
controllers' links pass through proxies in the generator's process, which was stalled at that moment (send delay p99 266 ms), so the
garbage collection above is the likely cause; that was not proved. It shows that two elections in a row exceed the 2 s target.

## Arranging a lag of 10,000 operations

- Proxying every link needs about 22,000 descriptors for the mesh alone. Only the controllers are proxied from the start; the three
  nodes of the chosen shard are restarted behind proxies.
- The system works against the scenario. After 300 ms a node relays around a blocked link, and after 600 ms the primary asks for
  removals. The relay delay was a constant; it is now half of `--failure-timeout`, which is its real constraint, and those three nodes
  get a long timeout.
- Pausing the replicas was rejected: their kernels would buffer the entries and deliver them later.

## Proving that a removal is pending

Killing the leader a fixed time after the rack races with the first commit, which comes within 20 ms. The scenario instead blocks the
leader's links to its followers first, and polls the primaries until one reports a pending removal. The price is that the followers'
election timers start with the rack's death, 70 to 200 ms before the leader's.

## Bug in the scenario: bulk pacing moved the lag

Once nodes paced bulk writes, the small resynchronization tests failed with lags of 32 and 196 operations instead of 10,000. A node that
also serves single requests keeps at most a few hundred bulk writes in flight, so the rest waited there until the blocked links were
relayed. The bulks now go through a node that serves nothing else; the tests' limits are unchanged.

## The resynchronization tests on two contended cores

They had failed once there. To reproduce that, six small clusters ran at once on two cores that other jobs also used: 15 of 71 tests failed, and none with a lost write, a stale or wrong answer, or copies that differ.

- One such cluster with its generator needs 0.7 cores. In most failed runs the latency was already hundreds of milliseconds or seconds before any link was blocked, and the open-loop load then outgrew its 60 s deadline.
- In others the scenario's precondition did not form: a starved node was evicted, or the bulks took so long that the primary was replaced or the blocked links were relayed, so the lag was below 10,000.
- **Wrong guess:** retries spin while the links are blocked. Held for 20 s, the blocked cluster used 0.54 cores.

So the failures are lack of CPU time and no product bug was found. The tests are unchanged. The failed attempts of starved runs are 429s and timeouts.

## Isolated primary and replica count

One `isolated-primary` run had a p99 ratio of 2.1 under a primary. It had 2.0 under a replica too, although the node held no copy by then and no wait in that window exceeded 44 ms; the cluster had 3 cores at a
load average of 88. On an otherwise idle VM, three runs of `2fc28d0` had ratios of 0.7 to 0.9, and the p99 of every second after the first was 3.5 to 4.7 ms, against 4.2 to 5.5 ms before the fault.

`replica-count` waited 305 ms once, beside other jobs. On an idle VM, three runs of `81f99a0` waited 80 to 131 ms.

## Open

- A trial of `rolling-restart` before the garbage-collection change waited 419 ms, and 283 ms before its first restart.
