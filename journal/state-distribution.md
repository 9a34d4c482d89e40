# Sending the state to 1,000 nodes

## Problem

On 250 VMs a rack crash took 3.9 s at 1,000 nodes and 20,000 shards. It changes 6,000 shards, and a delta carried each changed record whole.

**Reproduction.** `BenchmarkControlPlaneAtScale` with TLS, in a network namespace whose loopback has
`tc qdisc add dev lo root tbf rate 1200mbit burst 256k latency 50ms`. The old code never finished creating the index there (5 of 5 runs). In the one
log that was read, the leader declared 58 nodes down and lost its leadership. For its other figures the limit was added after the creation.

**Roofline.** 445 KB x 900 nodes is 400 MB, or 2.7 s at 150 MB/s. The information is which 6,000 of 20,000 shards changed (2.2 KB) and which of four
changes each had (1.4 KB). Beyond that an entry costs one packet per node: 900 x 25 to 140 µs, or 22 to 126 ms, on those VMs.

## Encoding

`BenchmarkDeltaEncoding -cpu 1`, three runs on a heavily shared machine. The snapshot has random placement; the planner's compresses to about half.

| Encoding | Rack loss, bytes | Encode, ms | Decode and apply, ms | Snapshot, bytes | Encode, ms | Decode and apply, ms |
|---|---|---|---|---|---|---|
| Whole records | 445,465 | 6.7 to 7.9 | 8.4 to 8.8 | 1,604,363 | 16 | 19 to 32 |
| Whole records, Zstandard | 166,568 | 15 to 16 | 9.1 to 9.5 | 514,923 | 19 to 22 | 22 to 23 |
| Patches, Zstandard (chosen) | 4,721 | 25 | 7.0 to 7.4 | 234,221 | 46 to 53 | 35 to 41 |

A patch is the new record with its ids and counters made relative to the old one, so the whole rack loss has four distinct patches. It is a `Shard`
message, and a field that the codec does not name travels as it is. A checksum of the result makes a node with a diverged base ask for a snapshot.

- Sending the Raft command for each node to execute was not built: nodes of different releases could compute different states.
- Sending through followers was not built. The remaining 4 MB take 30 ms, and a follower learns of a commit later than the leader.
- **Wrong guess: that patches would cut a node's CPU time tenfold.** They gain 17% above, and half (3.4 to 4.4 against 7.2 to 7.9 ms) in three later runs on a quieter
  machine. Parsing is gone, but about half of the profile is at the loads of the old records, and a quarter is allocation. Sharing unchanged copies cut the
  allocation from 2.9 to 2.0 MB. A prefetch pass gave 3.0 to 3.9 ms, within the noise, and was dropped. Less would need a state without pointers.
- Encoding costs each controller three to five times as much as before: about 18 ms more for this delta, and by proportion 3 ms at 150 nodes.
- Each delta first listed the node ids of its new copies. An index is placed in 20 entries, which repeated 8 KB each. Numbering nodes by their position in the base
  state cut the creation from 5.6 s (one run) to 3.3 s (three).

## Pacing

The leader sends at most 48 MiB/s of deltas, in chunks of 8 KiB that alternate between sessions. Without the alternation one node would have a new shard seconds
before its replicas, and would ask for their removal. It also wakes at most 10,000 sessions per second, so that consecutive entries share a packet.

The reproduction on a 32-core EPYC VM that ran only these variants, three at a time; the five controllers share 4 cores. Commits `7d0fdfc` and `e385396`, alternating.

| Variant | Rack crash, ms | Its leader CPU, s | Registration, leader CPU, s | Index creation, s | Snapshot to 900 nodes, s |
|---|---|---|---|---|---|
| Old | 26 live nodes declared down; 9,363; 4,512 | 6.1, 2.8 | | never | 9.9, 9.8 |
| New | 173, 212, 224 | 0.30, 0.27, 0.38 | 4.5, 3.4, 4.2 | 6.1, 5.7, 5.7 | 2.1, 1.9, 2.3 |
| New without the byte limit | 192, 160, 222 | 0.30, 0.27, 0.34 | 4.1, 3.5, 4.2 | 2.4, 2.3, 2.3 | 2.0, 1.9, 2.3 |
| New without the wake-up limit | 212, 177, 168 | 0.35, 0.23, 0.22 | 7.4, 4.3, 5.1 | 5.6, 5.5, 5.6 | 2.2, 1.9, 2.2 |

The encoding gives the whole gain in a rack crash. The wake-up limit saves 17 to 39% of the registration's CPU time. The byte limit only costs time here, where the link's
queue is 50 ms long. It stays because the creation otherwise fills the link for two seconds, and a full link is what made the old leader lose its lease.

A snapshot used to be encoded again for each session that saw a newer version. Sessions that wait together now share one; that was not measured by itself.

## With real nodes

One run each on 18 shared cores, with TLS, default timeouts and a network namespace per machine (commit `78394fe`). No write was lost.

| Longest wait, ms | 150 nodes, 3,000 shards, 1,800 requests/s | 500 nodes, 20,000 shards, 600 requests/s |
|---|---|---|
| Rack killed | 171 | 651 |
| Rack cut off | 585 | 1,570 |
| Rack cut off and leader paused | 853 | 1,779 |

In the larger run 450 nodes apply each delta on the same 18 cores, which is 180 ms by the table above. Its warm-up saw an election and its read-back 38 nodes
declared down, presumably because both saturated the cores that the controllers shared. An earlier run of 300 nodes at 5,400 requests/s overlapped with other benchmarks, had
too little CPU time throughout, and never recovered: waits reached 66 s, and nothing was lost.

## The power cut at 1,000 nodes

**Nine entries over 350 ms.** In the leader's log of that run, the rack's sessions closed over 190 ms, in groups of whole machines, which took four entries. The cut probably reached the ten machines at
different times. Each group needs a seal round before its promotions, and the last entry followed 115 ms after the last node. Waiting to merge them would only delay the first shards.

**475 ms to the slowest node.** A single small entry took 48 ms in the same run. `BenchmarkRackLoss -cpu 1`, three runs at a load average of about 70:

| CPU time, ms | One entry | Nine entries |
|---|---|---|
| A controller applies and encodes | 67, 64, 53 | 69, 69, 65 |
| A node decodes and applies | 10.1, 8.5, 8.4 | 15.2, 13.9, 13.7 |

Ten nodes therefore need about 140 ms per machine for the deltas, before dials to dead peers and retries. The sampled survivors had 0.6 to 2 spare cores, so that explains 70 to 230 ms. The rest was not
profiled. A node with its own cores spends 15 ms, and merging the entries would save it 5, so nothing was changed there.

A status request holds the leader's mutex, and sorted 6,000 shards by recomputing their health. In `BenchmarkListWaits` it took 13, 19 and 25 ms, and with the keys computed once 7, 8 and 6 ms.

## Resumed nodes that were declared down again

In the run's logs the sessions that were examined stayed open, and no disk was reported slow. All ten resumed machines were 94 to 100% busy for 1.1 s, which is 0.33 s of CPU time per node. The evictions came
0.7 to 1.2 s after the resumption, and five of the eleven were on the machine that stayed saturated longest. So the nodes most likely missed heartbeats for lack of CPU. The leader now logs each eviction's cause.

**Wrong guess:** a stale timer or greeting that closes the new session. With 80 nodes and 1,600 shards on 13 cores, none of 70 resumed nodes was evicted again.

**Reproduction:** 60 nodes with TLS and 20,000 shards. Ten nodes and the leader are paused for 4 s, and the ten resume on one core, which other jobs used too (load average 70 to 135). The **profile** showed avoidable work.
A resumed node reads its peers' queued version queries before it has a session, and so fetched and decoded a whole state that the leader's deltas were about to supersede. Survivors did the same during the
election; in one round each spent 146 ms encoding states and 45 ms decoding them. A node now fetches only after 400 ms of searching for a leader, and does not decode an obsolete state. Three alternating runs of two rounds:

| Per round | Before | After |
|---|---|---|
| A resumed node decodes peers' states, ms | 28, 23, 27, 14, 17, 8 | 0 in all |
| Its whole CPU time, ms | 221, 196, 203, 163, 150, 107 | 132, 166, 156, 201, 161, 148 |
| Resumed nodes evicted again, of 10 | 1, 3, 1, 0, 2, 10 | 8, 0, 2, 0, 0, 0 |

The waste is gone, but **the evictions are not**, and the last two rows are within the noise. What remains is TLS handshakes (23 to 40 ms), the event loop (13 to 39), deltas (14 to 34) and garbage collection (11 to 15).
A starved node is sometimes evicted for a stalled disk, because that check cannot see the kernel's run queue. A longer timeout after a return was not built: such a node does stall its shards' writes.
The price of the change is 400 ms more for a shard whose node missed the last entry before a majority loss. A node also encodes each state only once for its peers; that was not measured.

One more run before the change, with 100 nodes on the 13 shared cores, saturated them in its third round, and had no leader for 7 s until the nodes were stopped.

## Verify

`verify` kept two shards per node in flight, which at 1,000 nodes is 2,000 writes through one node's admission control. It now keeps at most 96 writes in flight, below
the 128 at which refusals can start, and still hashes two shards per node. In the runs above it took 0.8 s for 3,000 shards and 9.1 s for 20,000.
