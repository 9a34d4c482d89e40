# Valkey, etcd, and peers of equal size

The figures are in [docs/benchmarks.md](benchmarks-before-0.5.0.md#against-other-stores), and those of `c95852f` in [previous-release/efficiency.md](previous-release/efficiency.md).
That release compared 104 million documents with MongoDB's 23 million, stopped counting compactions after 20 s, and had no peer that was cheaper than syncset.
Unless stated, a figure is operations per server CPU-second. No server code changed for this entry.

## The method, and what we got wrong

- **The fill is bounded by counts, not time**, so every system receives the same writes. Deferred work counts until the system is idle, for at most two minutes; no run reached that.
- **20 million documents per node**, not 100: three nodes shared 23 GiB of free disk, and MongoDB took 298 bytes per document and copy. At this size much of the peers' data fits their 21 GiB. syncset had 9 GiB.
- **Valkey** has one primary and two replicas. A parcel is a hash, a scan is `HSETNX` with `WAITAOF 1 2 0` in one pipeline, and any reply but three fsynced copies is an error. Snapshots and log rewrites are off, which favours it.
  Its closed-loop writes sometimes all wait for up to a second. We suppose that a replica answers the primary's request for its position before it has fsynced. That lowers Valkey's throughput; an idle process uses no CPU.
- **etcd** is 3.4.16, the only version on conda-forge. It replies after two fsyncs of three. Every write is a transaction, since a create needs a condition, and the client has one connection to the leader.
  It did 70 to 227 single writes per CPU-second, where an earlier prototype's client had 3,700. We did not find the cause, so do not quote these figures as etcd's best.
- We guessed that MongoDB would fill at 13,000 documents/s. It did 7,000 to 11,000, so from 10.6 million on we gave its fill all eight cores. Its rounds had six, like all others.
- The peers' fills had eight cycles without bulk writes, because the preload exceeded their share. syncset's fills spread the same writes over all 30. So only syncset's first and last sixths are comparable.
- We lowered the virtual disks' readahead from 8 MiB to 128 KiB for all systems.
- **The 8-core machines are noisy.** One binary's gets ranged from 19,506 to 50,738 within four minutes. A peer and syncset ran on the same machine, but up to 30 minutes apart.

## In memory

Commit a268df4 and `c95852f` in one run on the quiet machine: 12 server cores, three alternating rounds of 3 s.

| | syncset | `c95852f` | OpenSearch | MongoDB | Valkey | etcd |
|---|---|---|---|---|---|---|
| Gets | 24,666, 26,415, 22,882 | 27,640, 24,283, 18,727 | 4,807, 4,437, 5,126 | 4,946, 4,944, 5,046 | 86,573, 88,233, 86,585 | 760, 639, 620 |
| Histories | 15,963, 15,643, 13,288 | 14,672, 13,825, 12,944 | 1,504, 1,553, 1,692 | 3,620, 3,579, 3,694 | 61,704, 58,752, 57,296 | 681, 626, 570 |
| Routed | 17,767, 17,877, 17,075 | 17,334, 17,528, 16,183 | 1,408, 1,410, 1,543 | the same | the same | the same |
| Single writes | 13,850, 13,221, 13,674 | 13,324, 13,346, 12,292 | 1,443, 1,468, 1,589 | 1,302, 1,091, 1,145 | 22,482, 19,355, 21,533 | 227, 197, 70 |
| Routed | 11,608, 10,891, 13,914 | 12,274, 12,707, 11,637 | 1,663, 1,671, 2,044 | the same | the same | the same |
| Bulk writes | 54,072, 37,243, 56,527 | 48,332, 52,595, 40,005 | 12,092, 11,850, 14,237 | 8,834, 5,303, 7,363 | 46,724, 38,839, 40,253 | 10,250, 7,823, 5,068 |
| Write p99 at 8,579/s, ms | 6.2, 10.8, 6.1 | 5.3, 5.5, 3.1 | 91.1, 10.6, 9.0 | 28.9, 59.4, 69.6 | 5.8, 6.8, 6.8 | over 8,000: overloaded |
| Routed single writes, thousands per second | 91, 90, 118 | 100, 113, 104 | 17, 17, 21 | 13, 11, 11 | 21, 18, 22 | 2.3, 2.1, 0.8 |

Only syncset's and etcd's reads are linearizable. An earlier run, on five cores of a small machine and before polling, had two rounds: routed writes were 0.71x and 0.71x of Valkey's, and histories 3.0x and 2.8x of MongoDB's.
Bulk writes were 47,664 and 27,423 there, against 44,541 and 50,450 for `c95852f`. We suppose that a merge falls into the second round, in both runs.

### Profiles

All three nodes, on the small machine, at 512 connections. No function of ours takes more than 3% by itself.

| Share | Histories, 67 us | Routed histories, 56 us | Routed writes, 73 us |
|---|---|---|---|
| Writing the response; reading the request | 20%; 9% | 24%; 10% | 20%; 10% |
| The rest of fasthttp | 9% | 12% | 10% |
| Our HTTP handlers | 24% | 27% | 19% |
| The event loop, of which the engine | 26%, 11% | 20%, 10% | 19%, 3% |
| Receiving frames | 5% | 1% | 4% |
| The log; flushes | | | 6%; 5% |
| Scheduler | 7% | 6% | 7% |

### Rooflines

**Routed writes** cost 72 to 92 us, and Valkey's 44 to 52. The client's socket and fasthttp take 29 us of the profile. Validating, replicating and storing three copies costs 18 us, as the best bulk rounds show.
Their sum, 47 us, equals Valkey's cost. So this design reaches 1x only if the handlers, the scheduler and each request's bookkeeping cost nothing, and cannot reach the aim of 2x.

**Histories** cost 63 to 75 us, and 5x allows 54 to 56. The socket and fasthttp take 25 us, as did a server that [replays stored responses](read-cost.md#roofline). The engine and rendering need 11 us more.
So 5x is within the roofline of 36 us, but needs a quarter less from a profile without a peak.

**Write p99** is the one ratio that fell: it was 4.7, 1.0 and 1.5 times lower than that of the better peer, against 5.5, 1.9 and 2.9 times for `c95852f`. 8,579 writes/s on three nodes is the load at which a node [polls](polling.md). That entry has the profile: polling adds 2.5 ms to the median, and gave 3,798 and 5,334 writes per
CPU-second here in the last two rounds, against 2,287 and 2,099. 3x below OpenSearch is 3.0 to 3.5 ms, and a write that waits for no other has a [p99 of 2.0 ms](row-cache.md#what-remains). No polling node can reach it.

### Alternatives

On the small machine with four server cores, 512 connections, and alternating runs of 3 s. The two series have three and two runs.

| | Histories | Routed writes | Bulk writes |
|---|---|---|---|
| Default | 24,100, 17,348, 18,858 | 18,034, 10,462, 14,602 | 31,915, 48,526, 62,832 |
| One thread | 16,539, 10,735, 18,816 | 19,958, 11,929, 14,954 | 27,638, 33,452, 51,873 |
| Profile-guided optimization, from the profiles above | 17,272, 15,115, 18,064 | 8,745, 10,737, 15,299 | 32,211, 47,345, 60,621 |
| Default, second series | 18,130, 19,141 | 14,516, 12,374 | |
| One thread | 19,949, 18,360 | 13,296, 15,410 | |
| Two threads | 17,313, 17,242 | 13,252, 14,901 | |
| 2,048 connections | | 14,721, 13,045 | |

None gains more than the noise, and one thread often loses a third of the throughput. A routing client is the one alternative that gains for histories: 11 to 29% in the main run, which gives 4.6 to 4.99x.
We expected it to help writes too, and it does not: forwarding is already batched. [polling.md](polling.md#saturation-not-improved) has one run of a polling thread at saturation, which came near Valkey.

| 8,579 writes/s, six cores of the small machine | p99, ms | Writes per CPU-second |
|---|---|---|
| Default | 18.2, 18.9, 19.2 | 3,278, 3,621, 3,706 |
| No polling (`--max-batch-interval 2ms`) | 17.8, 12.4, 14.5 | 2,548, 2,466, 2,404 |
| No batching either (`0`) | 14.6, 13.3, 10.1 | 2,432, 2,411, 2,310 |

We keep polling, because halving the CPU at this load is a target too, and its p99 limit of 10 ms held in [its own runs](polling.md). One round here had 10.8 ms.

## With 20 million documents per node

Commit 33a46a3, three rounds of 10 s. The rounds added 7 to 10 million documents to syncset, 1.8 million to OpenSearch and 0.4 million to MongoDB, which favours the peers.
Every final count equalled the acknowledged documents, 500,000 were read back from each system, and no request failed.

| | OpenSearch | syncset on its machine | MongoDB | syncset on its machine |
|---|---|---|---|---|
| Gets | 5,264, 3,552, 3,621 | 11,690, 12,491, 13,214 | 5,130, 4,698, 4,844 | 11,800, 11,929, 10,342 |
| Histories | 1,424, 1,152, 922 | 6,947, 6,952, 8,744 | 2,586, 2,694, 2,752 | 7,012, 7,328, 6,853 |
| Routed | 1,432, 1,167, 837 | 6,666, 8,628, 9,303 | the same | 8,113, 7,555, 7,047 |
| Single writes | 1,082, 881, 902 | 10,128, 7,865, 6,758 | 478, 364, 509 | 8,480, 6,521, 7,375 |
| Routed | 916, 891, 928 | 9,281, 9,709, 9,966 | the same | 8,168, 7,498, 7,994 |
| Bulk writes | 6,712, 6,950, 6,857 | 30,795, 39,332, 44,764 | 1,301, 1,300, 1,510 | 32,559, 40,667, 26,406 |
| Write p99, ms, at 3,064/s and 1,075/s | 50, 169, 158 | 5.6, 8.1, 4.4 | 79, 149, 72 | 12.5, 14.1, 18.7 |
| The fill after the preload: seconds | 520 | 180 | 2,017 | 110 |
| Its writes per CPU-second, with deferred work | 4,851 | 17,560 | 1,138 | 21,237 |
| Longest wait of its open-loop writes, ms | 9,501 | 97 | 6,453 | 62 |
| Longest saturating single write; bulk request, ms | 9,579; 3,376 | 74; 1,351 | 3,078; 4,495 | 65; 877 |
| Bytes per document and copy: stored; written | 215; 1,124 | 202; 845 | 298; 7,178 | 202; 843 |
| Peak resident MiB | 5,745 | 981 | 4,530 | 983 |

The whole fill is 3.6x cheaper than OpenSearch's, which is less than the bulk rounds show. Deferred work took 234 CPU-seconds after the fill's 605; we suppose that a large merge had just become due.
In the rounds, syncset's open-loop writes waited at most 29 ms, and a saturating single-document request at most 126 ms. Bulk requests queue 16 deep, and we did not trace their longest waits.

### Profiles and rooflines

One node, in an earlier run on OpenSearch's machine.

| Share | Gets | Histories | Bulk writes | The fill |
|---|---|---|---|---|
| Writing responses | 18% | 16% | 4% | 9% |
| Our HTTP handlers | 16% | 16% | 14% | 12% |
| Engine reads and lookups, of which Zstandard | 20%, 10% | 25%, 7% | 7% | 7% |
| The event loop | 20% | 22% | 29% | 25% |
| Flushes; merges | | | 22%; 7% | 15%; 17% |
| Scheduler | 10% | 8% | 3% | 6% |

**Gets** cost 76 to 97 us, and 3x MongoDB allows 65 to 71. Without any engine work they would cost 61 to 78. Above 10 ms of latency, reads that miss the row cache also make the node run three threads.
**Histories** cost 114 to 146 us, and 5x MongoDB allows 73 to 77. Without any engine work they would cost 86 to 110. So no engine can meet this target: the request path must get cheaper, as above.
**Single writes** cost 99 to 148 us on OpenSearch's machine, and 8x allows 116 to 142. The worst round is the third in all four runs below. A round adds 0.4 million documents and pays for any merge that they make due.
Without a merge a write costs 99 us, and the fill's merges add about 20.

### Alternatives

Each is a whole run with its own fill, on OpenSearch's machine.

| | Gets | Histories | Single writes | Bulk writes | Fill | Its longest wait, ms |
|---|---|---|---|---|---|---|
| Default | 11,690, 12,491, 13,214 | 6,947, 6,952, 8,744 | 10,128, 7,865, 6,758 | 30,795, 39,332, 44,764 | 17,560 | 97 |
| Default, a slightly earlier commit, under the profiler | 12,227, 12,402, 13,533 | 7,428, 8,306, 8,379 | 8,723, 8,573, 6,206 | 32,942, 39,134, 45,804 | about 19,700 | 83 |
| The peers' memory: `--memory-budget 4GiB`, 21 GiB in all | 18,362, 16,431, 18,558 | 10,467, 10,916, 11,797 | 10,676, 14,997, 3,412 | 36,167, 26,949, 40,987 | 33,331 | 109 |
| `GOMAXPROCS=2` | 13,436, 15,308, 16,553 | 7,864, 8,735, 8,702 | 11,001, 12,500, 9,804 | 40,674, 38,395, 37,126 | 23,097 | 91 |

With the peers' memory, gets would be about 3.6x MongoDB's and histories 4.1x (an estimate across two machines). Its fill left no deferred work, and we suppose that its third round of single writes paid for the large merge.
The default stays at 1 GiB, since a real node has far more data than either budget holds. Two threads met the 8x in every round and gained 15 to 25% for gets, in one run on a noisy machine. We did not adopt that:
it caps a node at two cores, and the [thread policy](thread-count.md) would need new runs under overload and failover. It is the first thing to try next.
