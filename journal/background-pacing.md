# Pacing background work by the latency of writes

## Problem

Backups, transfers, catching up and merges each had a fixed rate limit, and [yielded the CPU](background-work.md). Nothing made them yield the disk or the link.

- On one machine, the slice's p99 rose from 50 ms to 4 s for 20 s of its backup. The disk then wrote 380 MB/s at 6 ms per write, against 0.3 ms before, and the writes fell to 28,000/s of 43,750.
- On three machines with their own disks the backup was harmless. But a returned node's catch-up, beside the backup, saturated the link of the node with the primaries, and the backlog grew to 47 s.

## Options

| Option | Verdict |
|---|---|
| Lower fixed limits | No value suits both a cloud volume and an NVMe disk, and rebuilds need 100 MB/s |
| I/O priorities | The guest's scheduler holds no queue in front of a virtual disk, and they do nothing for a link |
| A fixed latency target | A cluster with slow disks or distant zones would stay at the minimum |
| The lowest recent latency as the baseline | The jobs raise it step by step, until they saturate the disk again |
| **A baseline from samples without jobs, and a fixed upper bound** | Chosen |

One limit covers all jobs of a process that have a rate limit and are not urgent. Its signal is what the node already reports to the leader every 200 ms: the p90 of its own syncs, or of the median peer's round trips if that is higher.
A sample above 1.5 times the baseline plus 2 ms lowers the limit by 30%, or by half if it follows another such sample. Any other raises it by 6%. It never falls below 16 MiB/s, and a catch-up counts only the entries by which its lag shrinks, so every job finishes.
Above half of `--max-queue-delay`, which is 25 ms, a sample always counts as congested. The limit on requests in flight holds the latency near 50 ms, and without that bound the jobs would learn it as the baseline and take what the requests give up.

Flushes, merges that lag, the rebuild of a shard that lacks copies and the validation of a damaged copy that its shard needs are urgent, and are not paced. Neither are deletions, which free space.
Catch-ups have the same limit in a queue of their own. [A test](tests/speed-work.md) found that they starved the jobs in a shared one.

Later changes added [a slow start and a guaranteed rate for repairs](disk-bytes.md), and [raised the bound for slow networks](bugs/slow-replication-throttles-jobs.md).

## Bursts that jobs do not cause

The first version halved the limit at every high sample, and its baseline was a mean. On a busy machine a rebuild then stayed at 20 MB/s, although it did not raise the p99.
In the tests' model, a fraction of the samples has five times the usual latency, and the jobs want 105 MB/s of an idle disk. The last column is for another model, whose disk the jobs can saturate.

| Variant | MB/s with 2%; 10%; 30% of such samples | Samples with a queue |
|---|---|---|
| The first version | Over 73; 46; 19 | At most 10% |
| Only two high samples in sequence count, and the baseline follows the peaks | Over 73; over 73; 57 | 11 to 13% |
| The baseline follows the peaks | 95; 50; 74 | At most 10% |
| The same, and it falls four times more slowly | 96; 73; 95 | Up to 17% |
| **The baseline follows the peaks, and a first cut is 30%** | 102; 78; 69 | At most 10% |
| The same with a first cut of 20% | 103; 90; 69 | Up to 12% |
