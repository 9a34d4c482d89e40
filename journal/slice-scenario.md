# The slice as one scenario

Every earlier large run had nearly empty nodes, documents of 300 bytes and one kind of request. Two `syncset bench` processes side by side showed that depot batches starve,
but they had no cold reads, no backup and no common timeline. `syncset scenario slice` is an eighth of the target, in one command. `--executable` runs it on any release.

## Decisions

These were made by reasoning, before any run, so that no figure could select them.

| Question | Options | Choice |
|---|---|---|
| How are old tables kept out of memory? | A memory cgroup per node; or evicting the fill's tables with `posix_fadvise` every second | Eviction. It needs no privilege, and it leaves the last minutes' tables cached, as a node with 32 GB would. A cgroup of 1 GB would also evict those, and would measure the kernel's reclaim |
| How do old partitions arise? | A short retention that is raised in time; or `--min-partition-size` during the fill | The flag, and a restart without it. With a retention, the number of partitions depends on the fill's speed, and a slow release expires its data |
| Where is an old parcel's history? | `Preload` spreads it over all partitions; a chronological fill puts it in one to three | Chronological, with five days of 90 in transit, like the user's data |
| One pool of connections, or one per class? | | One per class. In a shared pool, starving batches would hold every connection, and the generator would delay the other classes |
| Is the zone killed or paused? | | Paused, and later killed and restarted. A power cut closes no connection, and is the slower case |
| Do gateways fail with the zone? | | No. The clients of a silent gateway wait for their own timeout or their load balancer, which the store does not control |

## What it does not show

- The three nodes and the backup share one disk, and there is no network delay.
- A parcel in transit gets a scan every ten seconds instead of every six hours, so the previous state that a write looks up is always cached.
- No partition expires during the run.

## The first run, on 0.4.0

One run on an idle machine with 32 cores, with the scenario of `0e93230`. It took 769 s, of which the fill of 10.95 GB per node took 234 s. No write was lost, and no answer was wrong.

| p99, ms | Healthy, with the backup | Zone down | After its return | Completed |
|---|---|---|---|---|
| Singles | 6,554 | 204 | 2,015 | 100% |
| Groups | 5,702 | 181 | 1,352 | 100% |
| Batches | 63,439 | 65,006 | 65,012 | 62% |
| Reads | 65 | 40 | 63 | 100% |
| Cold reads | 168 | 56 | 119 | 100% |

The servers used 9.6 cores, for 4,548 operations per CPU-second. The returned zone was in sync after 174 s. A node's resident size peaked at 1,399 MiB, with a budget of 1 GiB.

**Wrong guess:** that a backup which starts with the load would still run at the zone's loss. It took 42 s. It now starts 9 s before the loss, and is deleted when it ends, because that run had only 9 of 79 GB left.

## The second run, with one round, one sync and the fair scheduler

One run of `b955ee0` on such a machine, with 10.83 GB per node. The backup now starts 9 s before the loss, and took 63 s, so the phases do not match those above. Nothing was lost or wrong, and every request completed.

| p99, ms | Healthy | Zone down | After its return | Whole run; that of 0.4.0 |
|---|---|---|---|---|
| Singles | 494 | 6,849 | 12,386 | **11,207**; 5,669 |
| Groups | 457 | 5,734 | 11,665 | **10,420**; 4,850 |
| Batches | 1,401 | 1,589 | 2,523 | **1,999**; 65,012 |
| Reads | 119 | 145 | 112 | **126**; 58 |
| Cold reads | 147 | 193 | 207 | **190**; 123 |

Every class misses the target of 50 ms. It carried 43,100 writes/s instead of 32,200, and all but the batches waited longer. The returned zone was in sync after 95 s. A node's resident size peaked at 1,447 MiB, with a budget of 1 GiB.

Of every ninth second, 23 of 34 had a p99 of 22 to 140 ms. The others, of 0.7 to 11 s, fell in two periods: the backup, from second 86 to 140, and from second 257 to the end, while the returned node caught up.
Writes then dropped to as few as 15,600/s, and the generator's send delay made up most of the latency. The shared disk is the first suspect, because refilled log segments double the log's bytes. It was not measured.

## The shared disk, measured

Two shorter runs on such machines sampled the disk. The first, of `44466c2`, had 4.5 GB per node, and phases of 40, 50 and 40 s. The second, of `909cda1`, had [pacing](background-pacing.md), [segment reuse](segment-reuse.md), 3.2 GB per node, and phases of 135, 45 and 45 s.
It also rotated through [variants of the event loop](stripes.md#variants-at-the-slices-load). Nothing was lost or wrong, and a node's resident size peaked at 918 MiB in both, with a budget of 1 GiB.

| p99 of single writes; of reads, ms | Healthy | Zone down, with the backup | After its return | Backup; catch-up |
|---|---|---|---|---|
| First | 79; 62 | 4,260; 109 | 1,032; 81 | 28 s; 28 s |
| Second | 74; 26 | 89; 37 | 3,932; 106 | 114 s; 79 s |

A typical healthy second went from a p50 of 15 ms and a p99 of 45 ms to 8 and 23 ms, and the disk's writes from 430 to 570 MB/s to 250 to 470 MB/s. The changes were not timed apart.
The backup no longer stalls the writes, but takes four times as long, and so overlaps the catch-up.

Every stall in both runs coincided with the disk writing 370 to 400 MB/s at 3 to 6 ms per write, directly after it had written 500 to 700 MB/s at under 1 ms. So it seems to allow bursts above a sustained 380 MB/s.
Three healthy nodes need about 340 MB/s of that: 150 for the logs, and the rest for flushes and merges. **A catch-up has almost no bandwidth left on this machine**, and the paced jobs were probably at their minimum already.

[Later runs](disk-bytes.md) counted the bytes by purpose, on disks that behaved differently.

## Old and new code on one host

The runs after [the wider merges](disk-bytes.md) had been worse than the one above, but on other hosts. So `b58cb7e1` and `5e859481` ran alternately on one idle machine, with `--copy-size 3MiB --baseline 30s --duration 20s`.
That is a tenth of the slice's data. Every run passed its checks.

| Single writes, ms | `b58cb7e1` | `5e859481` |
|---|---|---|
| p99, healthy | 33, 47, 151 | 31, 29, 105 |
| p99, zone down, with its loss | 111, 156, 75 | 203, 86, 1,073 |
| p99 after the return | 61, 122, 186 | 190, 93, 142 |
| Longest wait | 325, 334, 309 | 391, 259, 1,298 |
| Operations per CPU-second | 4,906, 5,424, 5,443 | 5,728, 5,358, 5,650 |
| Green after, s | 19, 22, 22 | 24, 19, 21 |

**The ranges overlap in every row, so this shows neither a gain nor a regression.** The healthy p99 of 379 ms did not repeat. In one run of the new code the zone's loss cost 1.2 s instead of 0.2 to 0.3 s, which is not explained.
