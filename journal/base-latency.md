# A limit from the base latency

This replaces [the limit's experiments](limit-experiments.md). The figures are from the scheduler's model unless they say otherwise.

## Problem

The limit maintained an absolute latency, which was the configured one times a power of two. Whenever the latency without a queue was near such a target, the limit fell although nothing was full.

| Seen | Cause |
|---|---|
| [At 90% load a backlog never drained](bugs/backlog-stays-near-latency-target.md) | The backlog's own queue made each probe of a lower target succeed |
| With a quarter of fast reads, writes of 60 ms were refused at 45% load, for good | Holding back the writes raised the reads' share of the samples, so each halving seemed to shorten a queue |
| A slow node's shards kept returning to the healthy shards' queue | Any completion ended a stall, even one after 2 s, or a read |

## Design

- **The limit is the throughput times four base latencies**, and at least times the configured latency. By Little's law it then binds only if there is a queue.
- **Only a probe lowers it.** A probe cuts it to a quarter for two round trips, and measures the base latency. All processes probe together, on the leader's clock. Between probes the limit only grows.
- **The latency is the mean over the attempts in flight**, which weights each sample by itself. Fast reads then have no influence.
- **Reads and writes stall separately.** A stall ends only with a timely completion, and a minority of stalled shards gives no samples.

That removes the ladder of targets, three thresholds of throughput, the series of small decreases and the rule for displaced processes. **The code did not shrink:** the limiter had 271 lines, and has 307 in three files.

## Result

160 random cases had a stall of 1 s at 80 to 93% load, a delay of 3 to 150 ms with jitter, a skew of the clocks, and in half of them fast reads. A case failed if, 35 s later, anything was refused or a p99 was above 1 s plus two delays.

| | Before | After |
|---|---|---|
| Failed cases | 25 | 2, both with a delay of 150 ms |
| Their worst p99 | 37 s | 1.6 s, without a refusal |

The first 80 cases were used for tuning, and the interval of 12 base latencies was chosen on all of them. With 8 the worst p99 was 4.9 s.

On real processes of a busy machine, 45,000 batched writes per second paused for 1.5 s, in two runs each. With `--max-queue-delay=8ms` the backlog drained in 3 and 3 s, against 6 and 4 s before.
With the default it took 4 and 4 s, against 3 and 3 s. [A later test](tests/background-work-and-flow-control.md) used slow links and disks.
Beside saturating batches, [single requests are faster, and the batches about a tenth slower](cost-of-overload.md#result): the low target no longer has to keep 90% of their throughput.

## What failed

| Variant | Result |
|---|---|
| A probe that starts as soon as one period has twice the target | Fine in the model. On real processes noise made one process probe alone. It took the others' queue for its base latency, and all targets rose to 100 to 270 ms. The p99 beside batches was 230 to 270 ms instead of 44 to 114. Such a probe now needs three periods, and a higher base latency needs two probes |
| Three base latencies, and a quarter of the configured latency for all classes | The lower limit overflowed the queue at 4,196 connections. With four, a process with the low target follows those with the high one |
| The mean latency of a whole round trip after the cut | It included the queues that other processes were still draining: 111 ms instead of 69. The fastest period of 20 ms counts, [down to 75% of that mean](bugs/probe-delays-slow-requests.md) |
| Cuts that end when a process has its result | The first to finish refilled the queue that the others were measuring. Cuts now end at multiples of 125 ms |
| Growth by the ratio of target and latency | The samples lag, so the latency overshot to 480 ms at a target of 240. The measured throughput bounds it too |
| A new limit from the probe's own throughput | The processes' shares varied by a factor of six. It is now scaled from the limit before the probe |

**Wrong guess:** that a measured base latency would need less code. Processes that share a bottleneck cannot tell each other's queue from it, and most of the rules exist for that.
A mark of congestion in the replies would not need them, but cannot see a queue in the network or the disk.

**Limits.** A probe holds requests back for about 125 ms, or several round trips if those are longer. The shares of processes with different classes of requests were between 1:1 and 1:3.
Clients whose connections all wait for a slow node's shards still send nothing to the others. The server cannot change that without refusing requests that would succeed.
