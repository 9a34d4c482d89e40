# Replication that always took over 25 ms held background jobs at 16 MiB/s

**Found by** [a model-run test](../tests/speed-work.md). Urgent jobs, such as the rebuild of a shard that lacks copies, were not affected.

**Trigger.** The p90 of a node's log syncs or replication round trips is above half of `--max-queue-delay` even without load, as with distant zones or slow disks. A few writes per second suffice.

**Cause.** [The pacer](../background-pacing.md) counted every such sample as congested, so that jobs cannot take what the limit on requests gives up. It did not know the latency without a queue.

**Fix.** That bound is now at least 1.5 times the unloaded latency. While the log grows by less than 1 MiB/s, the unloaded latency is the baseline. Under load it only falls, to the lowest sample, so no overload is learned however long it lasts.
Asking whether the limit on requests is active would not do: with gateways, that limit is in another process.

If the network becomes slower under load, or a node has never seen a latency below `--max-queue-delay` under load, that still counts as a queue until the load pauses.

**Tests.** `TestSlowReplicationWithoutAQueueLeavesJobsTheirRate` in a model, and `TestSlowReplicationOfFewWritesDoesNotLimitJobs` on real processes, fail without the fix. The second reads the limit from `/metrics`, where the earlier script timed a backup.
That script's backup ran at 15.6 MiB/s before and at 30.5 after, in single runs on a busy machine. `TestLongOverloadDoesNotBecomeTheBaseline` guards the bound.
