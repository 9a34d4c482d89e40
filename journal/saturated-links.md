# An overload must not look like a fault

Three 8-core virtual machines with 450 copies each got 350,000 scans/s in bulks, at `49b2bb3`. Removals and additions alternated for 100 s, and the throughput fell to 60,000.
That run and three on four machines gave eight slow verdicts, and one node stayed slow for five minutes.

## What the logs showed

On three machines, copies were removed from all nodes about equally often. Each used about two of its eight cores, and its syncs took 2 ms. So the limit was the network, which is a tunnel.
We compared each verdict with the machines' per-second CPU, disk and network counters. No latency reports had been recorded.

| Verdicts | The node at that time | Judgement |
|---|---|---|
| Four, with syncs of 177 to 597 ms | Its own disk was late, against a baseline of 14 to 20 ms | Right. But the one that stayed slow had syncs of 1 to 3 ms from 2 s later on, while it received about 90 MB/s |
| Three, with links of 548 to 921 ms | Its syncs took 2 ms. It led half of the shards, or its copies were catching up | Wrong |
| One, with links of 211 ms | Its traffic, CPU time and syncs matched its peers' | Probably wrong |

## Causes

We reproduced it on one machine: three nodes in network namespaces, each limited to 200 Mbit/s, with four gateways and 1,024 connections that send bulks of 100. One node is paused for 700 ms.

| Cause | Change | Test |
|---|---|---|
| All shards share a connection. A reply that waited 600 ms behind other shards' entries made its primary remove a healthy copy | The timeout is nine times as long while the peer acknowledges late or sends over 5 MiB/s | `TestQueuesAboveTheFailureTimeoutRemoveNoCopy`, `TestQueueExtendsTheTimeoutOnlyWhileItLastsAndUpToALimit` |
| After 200 ms without a reply, a busy link was relayed. That doubled its traffic, reordered it, and repeated every pending request | A busy path is not silent | `TestBusyPathIsNotRelayedWhileItsRepliesAreQueued` |
| Each recovering copy had a window of 4 MiB, so 150 could queue many seconds ahead of the members. Their own queue also made a slow node fail its probation | The copies on one node share one window | `TestNodeThatSlowsDownDuringUploadsIsSlow` |
| Two copies take writes faster than three, so the third never caught up | A copy whose lag has not shrunk for 4.8 s paces its shard, as a needed slow copy already did | `TestCopiesReturnOnceAfterAPauseDuringUploads` |
| A node got primaries while its catch-up saturated it, and lost them again | It gets none meanwhile | The same |
| The clients' backlog gathers at the first node to saturate, while the others answer fast | A node that still carries half of the cluster's peak load is [not slow](../docs/failure-detection.md#slow-nodes) | `TestNodeThatSaturatesFirstIsNotSlow` |

## Results

The pause itself removes 451 copies. Each run was closed-loop for 30 s, on a machine that was busy with other work.

| Version | Copies removed | Slow verdicts | Last addition after the pause, s | Scans/s |
|---|---|---|---|---|
| `13d2540` | 4,689, 3,290 | 0, 2 | 36, 32, which is after the load | 34,000, 33,000 |
| All changes but the one to relays | 960, 451 | 1, 0 | 31, 13 | |
| `dbaa3a9` twice, then `43cd49a` | 451, 451, 451 | 0, 0, 0 | 27, 15, 15 | 68,000, 72,000, 73,000 |

With 200,000 scans/s on a schedule, `13d2540` removed 10,162 copies in 90 s.

In the simulator the four saturation tests fail on `13d2540`, and 5,000 new seeds and the mutations passed with the change. It has not run above capacity on separate machines.

## Wrong guesses

- **That the latest acknowledgement's latency predicts the next one's.** With that as the extension, a copy was removed after 876 ms, just after another shard's had taken 159 ms.
- **That only copies with unsent entries need to share the window.** Copies that followed from memory then queued 12 s in the simulator.
- **That saturation begins at a backlog of 16 MiB.** The simulator's node was blamed at 13 MB, while its queue drained. The limit is 4 MiB.
- **That a high baseline reveals an overload.** It was only 29 to 34 ms at two of the wrong verdicts, so we did not build that rule.

## Costs and limits

- While copies paced their shards, the uploads fell from about 100,000 scans/s to between 10,000 and 35,000 for six seconds, and the longest wait was 8.7 s.
- Above about 32 MiB/s per node, a late link looks like saturation until it halves the node's throughput. The usual load of 3,750 writes/s is about 19 MB/s, by our estimate.
- A forwarder still repeats an attempt, with its documents, after 1 s, and frees its credit after 200 ms. With queues above a second that halved the simulator's throughput. Admission and credits are unchanged.
