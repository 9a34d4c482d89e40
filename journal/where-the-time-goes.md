# Where the time goes

## Questions for separate machines

These were written before the runs.

1. On one machine, [the slice](slice-scenario.md) stalls for seconds during its backup and during a returned node's catch-up. Its three nodes and the backup share one disk.
   Do the stalls remain when each node has its own disk, and 2 ms to the other zones? Three nodes and two generators answer that, and rehearse the driver.
2. At the full size of 24 nodes, 3,000 shards, 350,000 writes/s and 100,000 reads/s, a depot batch waits for the slowest of nearly all nodes, and a zone's loss promotes 1,000 primaries.
   Where does the time go then, and how far is each phase from the hardware's limit? One machine has a tenth of the necessary cores.
3. The first run at that size collapsed through its handling of slow nodes, which has since been redesigned against a model. Does it stay stable on 24 real machines of varying speed, and what is the next limit?
   The cascade needed many nodes that share shards, and three machines did not show it.
4. [Log copies now replace slow members](log-copies-for-slow-members.md), which nine processes with injected stalls confirmed at a small load. Do writes keep flowing with a rack down at the full load, where the stalls come from that load,
   and a log copy adds to another node's? Do the backup and the catch-up finish then? The limit of a quarter of the nodes, and batches that touch nearly every node, need all 24.
5. That run had no stalling disk, and showed [three faults of the control plane](control-plane-churn.md) that have since been fixed against models. Are they gone on 24 machines, and does the catch-up finish?
   And what do clients see at the full load if one disk is limited to a fifth of the bandwidth that it needs, for 30 s while the rack is down?
6. That run collapsed, and nothing separates its overloaded hosts from three commits since the run before. Placement has changed again since. Does the code of the release carry the load with a rack down, and does its catch-up finish?
   The collapse needed a quarter of 16 live nodes to be slow at the full load, which fewer machines cannot show. It gets one run, without an injected disk limit, which counts whatever its hosts are like.

## The main job at full size

One run of `9e7ceff` with [`benchmarks/machines`](../benchmarks/machines/README.md): 24 nodes of 8 cores in three racks, 3,000 shards x 3, six controllers, TLS, and 17 machines with a gateway and a generator.
It offered 350,000 writes/s and 100,000 reads/s for 290 s. A rack and the leader were cut off from second 60 to 160, and a backup started at second 50.

**The load and the number of machines are the target's. The data is not:** each disk had 24 GB, so a node held 3 to 12 GB instead of 5 TB. The machines are virtual, on shared hosts.
Their traffic passes a tunnel with a round trip of at least 2 ms, and no node sent more than 246 MB/s. A direct write with its sync took 0.15 ms on an idle one, and a disk wrote 1.2 to 1.8 GB/s.

No write was lost, and no answer was stale or wrong, in 114 million operations and 78 million documents that were read back. **It missed every latency target**, and the generators abandoned 4.9 million operations after 60 s.

| Phase | Took | Limit, and how it is counted | Half; 90%; last | A node's 8 cores: user; kernel; disk wait; stolen; idle | Its disk busy; link used | Why the last were last |
|---|---|---|---|---|---|---|
| Fill, 43.6 million writes | 72 s | 20 s: a node receives 4.9 GB at 246 MB/s | Generators: 68; 72; 72 s | 19%; 19%; 3%; 16%; 42% | 34%; 21% | No tail. Every batch waits for the slowest node |
| Healthy: a single write | p50 43 ms, p99 1,163 ms | 4.2 ms: two round trips and a sync | | 20%; 20%; 3%; 20%; 37% | 42%; 20% | Slower machines: the hosts took 0.2 to 4.8 cores from a node |
| Healthy: a depot batch | p50 124 ms, p99 897 ms | The same | | As above | | It waits for the slowest of about 17 primaries and their replicas |
| Healthy: a read | p50 35 ms, p99 420 ms | 4 ms: two round trips | | As above | | As for writes |
| The rack's loss | Promotions at 0.48 s | 0.02 s after the silence is noticed: nine round trips | Generators' longest wait: 1.8; 2.3; 3.4 s | | | Waiting for others: copies that had been removed as slow had to be added back first |
| Rack down: all requests | p50 557 ms, p99 29 s | As above | | Live nodes: 23%; 22%; 3%; 19%; 33% | 42%; 31% | More work: the primaries were spread very unevenly. Also two generators whose hosts took 2 to 4 cores |
| Backup, about 42 GB | Unfinished after 240 s, at 22 GB | 81 s: 16 nodes at the configured 32 MB/s | None finished | As above | | It yielded to the writes, and handoffs interrupted its uploads |
| Catch-up | Unfinished after 240 s | 19 s: 3.9 GB per node through the rest of its link | None of 8 finished | 16%; 19%; 3%; 20%; 41% | 35%; 22% | Its senders stayed at the lowest paced rate, which counted an entry as 4 KiB |

The shares are means over the nodes, from each kernel's counters, per second. Kernel time is mostly sending and receiving, and includes the tunnel. "Stolen" is time in which a core was ready, but its host ran something else.
Nodes were never busy: they computed for 35 to 45% of their time, and their disks and links were less than half used. **They mostly waited, for their hosts and for each other.**

- **For their hosts.** A sleeping core takes milliseconds to wake on a busy host. The median node's log sync took 5.2 ms instead of 0.15, and a request needs about ten wake-ups in sequence. That accounts for the healthy p50, and no setting of ours changes it.
- **For each other.** The leader declared a node slow 81 times, and made 34,678 handoffs and 24,147 removals. A relieved node looks fast, returns, and is slow again. The live nodes ended with 0 to 340 primaries each, instead of 187.
  The nodes with the most primaries then became the slowest. This is ours, and is the first thing to change.
- **For the event loop.** On a node with 2.6 cores in use, the loop's own thread was busy for 94% of the time. Reads from the page cache, which it runs inside its iterations, were a fifth of the node's CPU time.

## The same job with stable handling of slow nodes

One run of `d5bf137`, with [that redesign](stable-slow-node-handling.md), on other virtual machines and with 16 generators. The limits and the method are those above. Nothing was lost, stale or wrong in 110 million operations
and 74 million documents that were read back. **It missed every latency target again**, and 3.8 million operations were abandoned. These hosts took less CPU time, but several of their disks stalled, so the two runs do not isolate the change.

| Phase | Took | Limit | Half; 90%; last | A node's 8 cores: user; kernel; disk wait; stolen; idle | Its disk busy; link used | Why the last were last |
|---|---|---|---|---|---|---|
| Fill | 79 s | 20 s | Generators: 76; 79; 79 s | 17%; 18%; 5%; 11%; 49% | 35%; 20% | No tail |
| Healthy: a single write | p50 28 ms, p99 897 ms | 4.2 ms | | 22%; 22%; 6%; 11%; 38% | 45%; 21% | Faults: three nodes were declared down for a stalled or slow disk |
| Healthy: a depot batch | p50 81 ms, p99 1,229 ms | 4.2 ms | | As above | | The same |
| Healthy: a read | p50 23 ms, p99 131 ms | 4 ms | | As above | | Slower machines |
| The rack's loss | All eight nodes were down within a second | 0.02 s | Generators' longest wait: 3.6; 3.6; 3.6 s | | | A fault: another node had been down for 6 s with a stalled disk |
| Rack down: writes | p50 0.9 to 1.5 s, p99 21 to 27 s | 4.2 ms | | Live nodes: 25%; 24%; 8%; 10%; 32% | 44%; 38% | Slower machines: three of 16 disks were saturated for 28 to 45 of the 100 s |
| Rack down: reads | p50 37 ms, p99 1.8 s | 4 ms | | As above | | The same |
| Backup | Unfinished after 240 s, having sent 73 GB | 81 s | None finished | As above | | Uploads were repeated after handoffs and promotions |
| Catch-up | 80% of the copies after 175 s | 19 s | No separate figures | 21%; 22%; 5%; 13%; 39% | 41%; 30% | Further stalled disks |

The primaries stayed balanced, at 108 to 147 on each of 22 nodes. The leader still made 61 slow verdicts, 31,913 handoffs and 37,050 removals, and declared a node down 47 times, about half of them for a stalled disk. 1,397 transfers were cancelled.
5,389 of its 7,871 promotions had no node that was declared down, so [saturated primaries may still be taken for isolated](tests/slow-node-handling.md).

**What stood in the way** after that run, in order:

1. **With a rack down, writes wait for the slowest of 16 disks.** One node's log syncs took 2.3 s on average, and up to 23 s. Its copies had to stay in sync, because each shard had only two, and [a log copy](log-copies.md) replaces only a copy that is down.
   Requests for its eighth of the shards then held the clients' connections, and all writes fell to as few as 20,000/s while reads kept their rate. A log copy for a very slow member would end that wait, and changes the protocol.
2. **[A node whose disk stalls repeatedly is added back at once](bugs/stalled-node-flaps.md).** One was declared down eight times in 27 s.
3. **[A handoff restarts its shard's upload](bugs/handoffs-restart-upload.md)**, so a backup does not finish while primaries keep moving.
4. **These hosts cannot show the target.** Even their reads have a p50 of 23 ms without a fault. The slice, on a machine without stolen time, has 8 ms.

## The same job with log copies for slow members

One run of `e32486b8`, on other virtual machines, with the same method. It also had [the fix of false isolation verdicts](false-isolation.md), an in-flight limit that follows the measured latency, and wider merges, so it isolates no change.
No disk stalled for seconds while the rack was down, as several had in the second run. **So it does not show that log copies cure that case at the full load**, only that they do no harm there.

Nothing was lost, stale or wrong in 130 million operations and 83 million documents that were read back. **No operation was abandoned or failed. It still missed every latency target.**

| Phase | Took | Limit | Half; 90%; last | A node's 8 cores: user; kernel; disk wait; stolen; idle | Its disk busy; link used | Why the last were last |
|---|---|---|---|---|---|---|
| Fill | 57 s | 20 s | Generators: 48; 56; 57 s | 18%; 22%; 3%; 14%; 41% | 36%; 30% | Slower machines |
| Healthy: a single write | p50 21 ms, p99 132 ms | 4.2 ms | | 20%; 24%; 3%; 13%; 39% | 42%; 20% | Slower machines: the hosts took up to 4.4 cores from a node, and 4.6 from a generator |
| Healthy: a depot batch | p50 41 ms, p99 309 ms | 4.2 ms | | As above | | The same |
| Healthy: a read | p50 20 ms, p99 109 ms | 4 ms | | As above | | The same |
| The rack's loss | A leader at 0.17 s, the verdict at 0.28 s, promotions at 0.32 s | 0.02 s after the silence is noticed | Generators' longest wait: 0.70; 0.72; 0.75 s | | | Waiting for others: two slow nodes had left their shards, which needed 1,456 additions until 0.66 s |
| Rack down: single writes; batches; reads | p50 21; 45; 20 ms, p99 130; 178; 114 ms | 4.2 ms | | Live nodes: 23%; 25%; 2%; 11%; 38% | 35%; 40% | Slower machines. The median second's p99 was 76 ms, the worst 514 ms, and the longest wait 1.4 s |
| Backup | 214 s | 81 s | Nodes: 117; 201; 214 s | As above | | Not examined. The last was a node of the lost rack |
| Catch-up | The copies of 22 nodes were in sync after 122 s. Two nodes still had some missing after 130 s | 19 s | 111; 111; 122 s | 22%; 24%; 3%; 7%; 43% | 38%; 30% | A fault: copies on slow nodes were added and removed in a loop |
| During it: all requests | p50 22 ms, p99 324 ms | 4.2 ms | | As above | | One node lost half of its CPU time, and was declared slow only after 5 s. The longest wait was 5.0 s |

**What stands in the way**, in order:

1. **These hosts.** A read without any fault has a p50 of 20 ms and a p99 of 109 ms, so a rack's loss now adds almost nothing to what the hosts impose. Nodes are idle for two fifths of their time.
2. **A loop of additions and removals.** The catch-up needed 3,000 additions, and made 23,172, with 20,921 removals. One slow node's copies accounted for 11,219 of those in 20 s.
3. **A verdict that took 5 s** for a node that was short of CPU time.
4. **Handoffs do not stop:** 1,000 to 4,000 in each phase.

After the warm-up, the only promotions were the lost rack's 980. The calibration and the warm-up had 253 more, against 5,389 without a failed node in the run before.

## The same job on overloaded hosts

One run of `2cd5c641`, with [the fixes of the control plane](control-plane-churn.md), on other virtual machines and with the same method. One disk was limited to 19 MiB/s from second 122 to 152.
Nothing was lost, stale or wrong in 119 million operations and 78 million documents that were read back. **It collapsed:** 823,531 operations were abandoned, and 50,495 failed, nearly all by timeout.

| Phase | Took | Limit | Half; 90%; last | A node's 8 cores: user; kernel; disk wait; stolen; idle | Its disk busy; link used | Why the last were last |
|---|---|---|---|---|---|---|
| Fill | 66 s | 20 s | Generators: 59; 66; 66 s | 18%; 19%; 3%; 17%; 40% | 37%; 23% | No tail |
| Healthy: a single write | p50 29 ms, p99 13.5 s | 4.2 ms | | 21%; 22%; 4%; 18%; 34% | 44%; 20% | A slower machine: one generator and its gateway lost 4.7 cores. The other 15 had a p99 of 1.2 s, with three stalling disks and three nodes that lost 4 cores |
| Healthy: a depot batch | p50 115 ms, p99 2.5 s | 4.2 ms | | As above | | The same, and 1.3 s without that generator |
| Healthy: a read | p50 26 ms, p99 10.3 s | 4 ms | | As above | | The same, and 0.9 s without it |
| The rack's loss | The verdict and promotions at 0.33 s, a leader at 0.44 s | 0.02 s after the silence is noticed | Generators' longest wait: 4.2; 4.7; 26 s | | | Slower machines: four of the 16 live nodes were slow or stalled already. The last was that generator, with its backlog |
| Rack down: single writes; batches; reads | p50 7.6; 1.9; 0.9 s, p99 42; 15; 20 s | 4.2 ms | | Live nodes: 22%; 21%; 5%; 20%; 31% | 41%; 37% | Slower machines: up to eight of 16 nodes were slow at once. Only 323,000 writes/s completed |
| Backup | Unfinished after 240 s. It sent 72 GB in all | 81 s | Nodes' last uploads: 278; 304; 319 s | As above | | Not examined. 2,285 promotions and 12,693 handoffs fell in the outage and the recovery |
| Catch-up | 18 nodes had copies that were not in sync after 130 s | 19 s | No separate figures | 20%; 21%; 5%; 15%; 38% | 44%; 31% | Further slow nodes and stalled disks |
| During it: all requests | p50 22 s, p99 60 s | 4.2 ms | | As above | | The generators' backlog. A write spent about 0.2 s in its gateway |

### The hosts or the code

| In the 290 s of load | Third run | This run |
|---|---|---|
| Seconds in which a node lost at least 4 cores; at least 5 | 52; 0 | 703; 319 |
| Seconds in which a disk was at least 90% busy | 5 | 122 |
| Mean writes of a live node's disk with the rack down | 94 MB/s | 90 MB/s |
| Cores that a node's process used while healthy | 2.37 | 2.44 |
| Data of snapshot transfers | 0.2 GB | 7.5 GB |

One node lost 5.5 of its 8 cores throughout the outage and the recovery, and another lost 4.2. **The disks stalled at ordinary rates.** In the 5 s before each of 16 unplanned stalls, the disk wrote 26 to 134 MB/s.
Of 871 seconds with at least 150 MB/s, only five were saturated. Log copies did raise two nodes' means to 120 MB/s, and both stalled later, so they may have contributed there.

We replayed each run's stolen time per node and second in the capacity model, with three seeds and a test that is not committed. The table has its mean write latency with the rack down, in ms.

| Code | Third run's hosts | This run's hosts |
|---|---|---|
| `2cd5c641` | 50, 48, 50 | 126, 130, 119 |
| Without the immediate verdicts of `282feda8` | 50, 48, 50 | 126, 122, 125 |
| Without the slower returns of `0bc472db` | 49, 49, 49 | 125, 123, 126 |
| Without both | 49, 49, 49 | 119, 116, 126 |

The hosts explain a factor of 2.5, and those two commits at most about 4%, which is within the seeds' spread. The model has no stalling disks and no gateways, and its replay does not test the substitution of log copies.
So **nothing isolates** the relocation of log copies (`67540fb7`), the probes (`d841ec33`) or the later pinning of the log (`f920f643`). The logs and samples show nothing against them.

### Answers to question 5

- **The livelock did not recur.** There were 35,003 additions and 36,160 removals, but the median second after the rack's loss had 47 additions. They came in bursts of several hundred that ended by themselves.
  The 78 starts and ends of slow verdicts each move up to 375 copies, and as many log copies beside a lost rack. The largest burst without a verdict, 889 additions, came a minute after a substitution, as a renewal does.
  The log does not name the shards of an addition, so a loop in a few shards would not show.
- **Late verdicts cannot be judged**, because the backlog hides single waits.
- **Handoffs did not become fewer:** 2,261 before the outage, 9,449 during it and 3,244 afterwards. The model also makes about 60% more with these hosts, but not nine times as many.
- **The catch-up did not finish.**
- **The limited disk** got its verdict after 1.8 s, and its 219 primaries were replaced at once. Writes fell to 42,000/s in the next second, and were back above 300,000/s after ten, while the limit still held.
  The p50 rose from about 1 s to 6 s and stayed there. Two other nodes began to lose 4 to 5 cores at the same time, so that is an upper bound of the disk's cost.

All 59 "degraded" verdicts were for a stalled disk, on 14 nodes. Each stall of 0.6 s is logged again: one node had 15, and the limited disk 6.
Of 70 failed snapshot transfers, 66 were cancelled because the copy was unlisted or had a newer primary, and four lost their connection. 49 went to one returned node just after its slow verdict. 626 others had been sent by the end of the load.

### The quarantine's warning was false

Four nodes reported 533 unproven writes in 65 shards, although no node had restarted. **That is a bug of the classification, and no sign of a wrong truncation.**
`promoteCopy` records an unverified term whenever the candidate is no verified member, and a base copy is no member. A verified log copy has every acknowledged write, so such a promotion is as safe as any other.
The unacknowledged writes that a deposed primary or its replica discards afterwards are then unproven instead of routine. They stay until `discard-quarantine`, and `remove-node` refuses their node until then.

A test of the state machine gave that class after the promotion of a base copy, and the routine class after that of a member. Five of the ten shards that the warning names are in the log's promotions from a stalled node to the slowest one, whose copies were excluded.
For the others we infer the same cause. The simulator's checker makes the same assumption, so it did not object. `e32486b8` has the same code, but its run had no such stall.

### What stands in the way

1. **These hosts.** With a rack down, half of the remaining nodes were slow at times. Log copies replace at most a quarter.
2. **The latency exceeded what the generators' connections allow.** Each has 500 for 4,375 single writes/s, so its backlog grows once the mean exceeds 114 ms, and 108 ms for reads.
   The gateways measured means of 143 to 248 ms for writes and 89 to 169 ms for reads from the outage on. That is why the backlog never drained, and the percentiles of seconds are mostly time in the generators' queues.
   We do not know whether more connections would have carried the load, or only lengthened the nodes' queues.
3. **Beside a lost rack, a node that lacks CPU time gets a full share back.** One that lost about 4 cores throughout had four verdicts within 90 s, and about 230 primaries between them.
   We infer that the primary limit forces this: it is 216, and the others exceed it once three of 16 nodes lead nothing. Each such cycle moves hundreds of primaries and members.
4. **A shard with both complete copies on slow nodes [has no good primary](bugs/both-complete-copies-stall.md).** That same node led 187 shards from second 190 to 250 while it was slow, and shared 184 with a node that was slow too.
   One stall promoted about 120 copies on the node with 2.5 cores left. A node has most of its shards in common with only two or three nodes of each other rack, so one bad pair holds up 6% of all shards, and most batches.
5. **The load of slow nodes falls on few others.** One node held about 1,100 log copies. Another led all of its 375 shards, and sent 208 of at most 246 MB/s.

## The code of the release

One run of `5d8b6075`, on other virtual machines, with the same method and no injected disk limit. 17 of 18 generators counted, by the calibration's rule.
Nothing was lost, stale or wrong in 130 million operations and 83 million documents that were read back, and `verify` found no difference among the 8,509 copies that were in sync. **No operation was abandoned or failed. It missed every latency target.**

| Phase | Took | Limit | Half; 90%; last | The median node's 8 cores: busy; stolen | Its disk busy | Why the last were last |
|---|---|---|---|---|---|---|
| Fill | 60 s | 20 s | Generators: 57; 60; 60 s | Not extracted | | No tail |
| Healthy: single writes; batches; reads | p50 24; 46; 23 ms, p99 100; 301; 80 ms | 4.2 ms | | 4.3; 0.3 | 42% | Slower machines: the hosts took up to 4.1 cores from a node, and two nodes were declared slow |
| The rack's loss | A leader at 0.23 s, the verdict at 0.39 s, promotions at 0.44 s | 0.02 s after the silence is noticed | Generators' longest wait: 0.96; 1.01; 1.04 s | | | Not examined. One node was declared slow at 1.2 s |
| Rack down: single writes; batches; reads | p50 22; 42; 22 ms, p99 131; 212; 99 ms | 4.2 ms | | 4.4; 0.1 | 33% | The median second's p99 was 63 ms, and the worst was that of the loss, with 709 ms |
| Backup | 168 s | 81 s | Nodes: 115; 166; 168 s | As above | | Not examined |
| Catch-up | 494 of 9,003 copies were not in sync 130 s after the return | 19 s | No separate figures, because slow verdicts reopened it | 4.5; 0.3 | 46% | Slower machines: 12 verdicts. One returned node lost up to 6.2 cores, and was slow from second 17 to the end |
| During it: single writes; batches; reads | p50 33; 93; 30 ms, p99 2,392; 2,294; 606 ms | 4.2 ms | | As above | | The median second's p99 was 137 ms. The longest wait, 5.0 s, came 8 s after the return, when two live nodes were declared slow |

**Answers to question 6.** The code carries the load with a rack down on these hosts, at the latency of the third run, so the three commits do not cause the collapse by themselves. Whether it would survive the fourth run's hosts is not shown.
The catch-up made 6,704 additions instead of 23,172, so the loop is gone, but it did not finish.

**What stands in the way**, in order:

1. **The return of a rack is now the worst phase**, and four times as slow at the p99 as in the third run. Two live nodes were declared slow 7 and 9 s after it. We guess that serving the catch-up overloaded them, but did not test that.
2. **These hosts.** A read without any fault has a p50 of 23 ms, while the median node is idle for two fifths of its time.
3. **Each slow verdict removes up to 375 copies**, which then catch up beside the returned rack.
4. **Handoffs do not stop:** 1,200 to 3,300 in each long phase.

## Three machines

One run of `d4aeab3` with three such nodes, two generators and an eighth of the load answered the first question. Nothing was lost or wrong.

| Phase | p50; p99, ms | What happened |
|---|---|---|
| Healthy | 20; 66 | Each node used 2.2 cores, and wrote 145 MB/s |
| With the backup | 15; 43 | **With their own disks, the backup did not stall the nodes** |
| A zone down, first 30 s | 10 to 14; 20 to 55 per second | The longest wait at the loss was 410 ms |
| A zone down, later | Up to 2,200; 4,200 | One node's disk stalled for 2 s. It was declared slow, and its primaries never returned while the zone was down |
| Catch-up, 87 s | 3,490; 46,137 | The node with all primaries sent 170 to 235 MB/s, and its link was full |

On one machine, the shared disk was the cause: [pacing](background-pacing.md) and [segment reuse](segment-reuse.md) have those figures.

**Wrong guess.** A first attempt seemed to show that writes stopped for three seconds. The generator only omits requests that were scheduled during the warm-up.
