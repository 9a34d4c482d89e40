# Replication that always takes over 25 ms holds background jobs at 16 MiB/s (open)

**Found by** [a model-run test](../tests/speed-work.md). Urgent jobs, such as the rebuild of a shard that lacks copies, are not affected.

**Trigger.** The p90 of a node's log syncs or replication round trips is above half of `--max-queue-delay` even without load, as with distant zones or slow disks. A few writes per second suffice.

**Cause.** [The pacer](../background-pacing.md) counts every such sample as congested, so that jobs cannot take what the limit on requests gives up. It never checks whether slowing the jobs has lowered the latency.

**No fix was attempted.** That bound could apply only while the limit on requests in flight is active.

**Test.** `tests/knownbugs/testdata/gaps/slow-replication-throttles-jobs/repro.py` is expected to fail. With a round trip of 30 ms, a backup ran at 15.6 MiB/s. With `--control`, which sets `--max-queue-delay=200ms`, it ran at 30 and 58 MiB/s on a busy machine. The script measures no rebuild.
