# Failure scenarios

These figures were published with release `c95852f`. [Benchmarks](../../docs/benchmarks.md) has the current ones.

`syncset scenario NAME` starts a local cluster, runs one failure or operation under load, and reports what the clients saw. It
prints a timeline, draws it into `NAME.svg` and ends with one JSON line. It exits non-zero on a lost write, a stale or wrong answer,
copies that differ, or an unexpected process exit. A missed latency target does not fail it. It needs Linux.

```sh
syncset scenario --help                                  # lists the scenarios
syncset scenario rack-crash                              # full size: about 20 cores, 16 GB and 20,000 file descriptors
syncset scenario rack-crash --nodes 12 --racks 4 --shards 48 --rate 1000 --connections 500 --duration 5s
go test ./tests/scenarios                                # small versions, which check only correctness
```

## Method

| | |
|---|---|
| Cluster | 150 node processes in 10 racks, 5 controllers, one index of 3,000 shards x 3, default timeouts. Not default: 1 MiB log segments, and 1 ms of timer slack |
| Load | The `peak` workload: Zipf 0.99, 18,300 requests/s open-loop on 9,000 connections to all nodes. At least 15,160 of them per second were writes |
| Wait | From a request's scheduled time through all retries. Unless a row says otherwise, of clients of surviving nodes |
| Checks | Every answer; then a read-back of every acknowledged write and `verify` of all copies |
| Machine | One 32-core AMD EPYC VM with 128 GB, loopback network. No other job ran in the VM. The servers need about 18 cores, so a host that withholds CPU time (steal time) can [saturate the cluster](../rack-crash.md) without any fault |
| Storage | `--data-dir` on tmpfs, where **fsync costs nothing**, except in the columns that say disk. There all 155 processes share one virtual disk |

Each cell lists three consecutive runs: of commit `81f99a0` for maintenance and `idle`, and otherwise of `835b207`. Each plot shows the run with the
longest wait, which for a rack loss is on disk. **Every run had 0 lost writes, 0 stale reads, 0 wrong answers and equal copies.**
[Gray failures](gray-failures.md) have their own page.

## Rack loss

15 nodes fail together. `rack-crash` sends SIGKILL, so their connections close. `rack-silent` sends SIGSTOP, which like a power cut
closes nothing. Unaffected shards have no copy in the rack; their p99 is that of the 2 s from the fault over that of the 5 s before.

| Figure | Target | Crash, tmpfs | Crash, disk | Silent, tmpfs | Silent, disk |
|---|---|---|---|---|---|
| Longest wait, ms | 300 for a crash, 1,000 if silent | 129, 142, 133 | 170, 156, 151 | 626, 587, 623 | 686, 667, 621 |
| Last killed process exited after, ms |  | 47, 54, 53 | 69, 52, 49 |  |  |
| Last node declared down after, ms |  | 48, 61, 62 | 111, 92, 80 | 523, 523, 547 | 535, 533, 506 |
| Last removal or promotion proposed after, ms |  | 116, 114, 112 | 111, 92, 80 | 572, 549, 601 | 608, 583, 555 |
| Raft entries | 20 | 4, 4, 4 | 4, 3, 3 | 2, 2, 3 | 2, 2, 2 |
| Healthy nodes declared down | 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Client errors | 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| p99 of unaffected shards before, ms |  | 12.6, 12.0, 6.9 | 26.6, 30.2, 22.4 | 9.1, 17.4, 6.5 | 28.9, 28.7, 19.2 |
| p99 of unaffected shards, ratio | 2 | 1.9, 1.5, 1.6 | 1.0, 1.0, 1.1 | **2.1, 3.0, 2.2** | 1.2, **2.1**, 1.1 |
| Median latency of the run, ms |  | 3, 3, 2 | 12, 13, 11 | 3, 3, 2 | 14, 13, 8 |
| CPU steal time, % |  | 2, 2, 0 | 1, 1, 0 | 1, 2, 0 | 2, 0, 0 |

Every run removed 900 copies and promoted 300.

**Missed:** the p99 ratio exceeded 2 in four of six silent losses. All 135 nodes apply the failover at once, on the cores that they share. The
[journal](../rack-crash.md#missed-p99-of-unaffected-shards-within-2x) has a profile, a roofline and two alternatives.

A client of a silent node waits for its own request timeout, 5 s here, before it tries another node.

With `--controller-flag=--disable-batching`, `rack-crash` took 915 Raft entries, and the longest wait was 554, 731 and 555 ms (commit `78394fe`).

![Timeline of rack-crash](images/scenario-rack-crash.svg)

![Timeline of rack-silent](images/scenario-rack-silent.svg)

## Rack return

The same runs restart the rack's processes on their old data: after 30 s on tmpfs, and after 3 s
(`--duration 3s`) on disk. Balanced means that every node has 18 to 22 primaries.

| Figure | Target | Crash, tmpfs | Crash, disk | Silent, tmpfs | Silent, disk |
|---|---|---|---|---|---|
| Green after, ms | 5,000 | 749, 483, 345 | 570, 645, 512 | 346, 451, 345 | 631, 554, 481 |
| Primaries balanced after, ms |  | 1532, 1463, 1317 | 1594, 1813, 1626 | 1411, 1537, 1302 | 1805, 1703, 1577 |
| Full copies sent | 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Longest wait, ms |  | 241, 74, 94 | 63, 59, 76 | 111, 85, 62 | 98, 103, 59 |
| Client errors | 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |

## Leader loss while removals are pending

A proxy holds back what the control-plane leader sends to the other controllers, so nothing can commit. The rack is killed. Once a
surviving primary reports a pending removal, the leader is killed or cut off from every process. The run fails if a write that was
sent to an affected shard after the rack's death is acknowledged before the entry with the first committed removal was appended.
Times count from the rack's death.

| Figure | Target | `leader-crash` | `leader-partition` |
|---|---|---|---|
| Longest wait, ms | 2,000 | 815, 799, 586 | 898, 972, 645 |
| Leader fails after, ms |  | 99, 69, 50 | 62, 57, 65 |
| New leader after, ms |  | 536, 529, 334 | 606, 681, 372 |
| First removal appended after, ms |  | 575, 590, 386 | 652, 732, 425 |
| First such write acknowledged after, ms | Later | 601, 614, 397 | 680, 738, 433 |
| Healthy nodes declared down | 0 | 0, 0, 0 | 0, 0, 0 |
| Client errors | 0 | 0, 0, 0 | 0, 0, 0 |
| Median latency of the run, ms |  | 3, 3, 2 | 3, 3, 2 |
| CPU steal time, % |  | 1, 0, 0 | 1, 0, 0 |

![Timeline of leader-partition](images/scenario-leader-partition.svg)

## Resynchronization after a promotion

One shard gets 200 single writes per second, and bulks of 1,000 through a node that serves nothing else and so does not pace them.
Proxies hold back its primary's traffic to one replica and then to
both, and the primary's rack is killed, which causes about 300 promotions. In `resync-ahead`, the replica with the longer log cannot
answer the seal until the other is promoted, and must truncate. The shard's three nodes run with `--failure-timeout=1m`, so that they
neither remove each other nor relay while the lag builds up. Times count from the promotion. The survivors match once the other
replica has applied an entry of the new term.

| Figure | Target | `resync-behind` | `resync-ahead` |
|---|---|---|---|
| Promoted replica behind the old primary, operations | 10,000 | 10046, 10031, 10016 | 10056, 10040, 10033 |
| Other survivor ahead of it, operations |  | -3015, -3017, -3011 | 3026, 3011, 3010 |
| Survivors match after, ms | 1,000 | 82, 50, 56 | 85, 50, 67 |
| Longest wait of a single write to the shard, ms | 1,000 | 82, 62, 72 | 88, 74, 71 |
| Single writes refused | 0 | 0, 0, 0 | 0, 0, 0 |
| Last interrupted bulk acknowledged after, ms |  | 91, 96, 87 | 97, 84, 80 |
| Bulk errors | 0 | 0, 0, 0 | 0, 0, 0 |
| Client errors on all shards | 0 | 0, 0, 0 | 0, 0, 0 |
| Median latency of the run, ms |  | 4, 3, 2 | 4, 2, 2 |
| CPU steal time, % |  | 3, 0, 0 | 2, 0, 0 |

## Maintenance

`add-nodes` adds one node to each rack and waits for balance. `remove-node` drains and removes one node. `replica-count` goes from 2
replicas to 3 and back. `rolling-restart` sends SIGTERM to each node in turn, starts it, and waits for green. The copies hold only the
last seconds of load, so the durations say nothing about large copies. A stopping node closes its clients' connections; they
reconnect to another node, and are not counted under client errors.

| Figure | Target | `add-nodes` | `remove-node` | `replica-count` | `rolling-restart` |
|---|---|---|---|---|---|
| Longest wait, ms | 300 | 70, 26, 27 | 29, 25, 22 | 107, 80, 131 | 67, 39, 38 |
| Longest wait in the 5 s before, ms |  | 52, 18, 18 | 33, 14, 18 | 46, 20, 17 | 25, 23, 17 |
| Longest wait of a stopping node's clients, ms |  |  | 15, 3, 19 |  | 30, 13, 14 |
| Client errors | 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Duration, ms |  | 3195, 2478, 2740 | 564, 543, 360 | 1069, 891, 997 | 69004, 60534, 62163 |
| Median latency of the run, ms |  | 7, 3, 3 | 4, 2, 3 | 5, 2, 3 | 4, 3, 3 |
| CPU steal time, % |  | 7, 0, 0 | 2, 0, 0 | 3, 0, 0 | 2, 0, 0 |

## Index creation and idle nodes

Creating the 3,000-shard index took 134 to 311 ms until green over all runs, on tmpfs and on disk. The target is 5 s.

`idle` runs the load for 9 s, stops it, and measures every node for 10 s. Each has 60 copies.

| Figure | Target | `idle` |
|---|---|---|
| Resident memory, median node, MB | 100 | 35, 34, 34 |
| Resident memory, largest node, MB | 100 | 45, 46, 45 |
| CPU, median node, % of a core | 2 | 0.4, 0.3, 0.3 |
| CPU, busiest node, % of a core | 2 | 0.9, 1.0, 0.9 |
