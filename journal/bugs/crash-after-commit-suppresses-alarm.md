# A copy that crashed right after a commit truncated it without an alarm

**Found by** a model-run test of what [an earlier fix](intact-copy-truncated-without-alarm.md) left open.
All three nodes crashed right after a `_bulk` of 100 documents, and two returned with old disks. The intact third then discarded the documents and joined, with green health and no alarm. With the crash 2 s later, it refused and logged the alarm.

**Cause.** An idle log recorded the committed `seq_no` up to 200 ms after the commit. After an earlier crash, the last batch looked uncommitted.

**One round cannot fix it.** Take a run in which only the third copy has synced the batch when all crash. Every disk, the controllers' too, then equals that of the run above.
In this run the copy must discard the batch: it was never acknowledged, and refusing would stop a copy after an ordinary power cut. To tell the runs apart, each copy must sync
something after another copy has synced the batch, and before the acknowledgement.

**Fix.** From cluster version 4 on, a result is released only when every required copy has fsynced a commit record for it (`replication/commit_records.go`). That includes conflicts, no-ops and retries.
The commit rule and reads are unchanged. A missing record counts as a missing fsync, so probes, timeouts and removals cover the second round. A copy is added or verified only with the record.
An index without replicas has no second round.

| Attempt or wrong guess | Result |
|---|---|
| A no-op after each commit | It worked, but changed the `_seq_no` that clients see |
| Applying entries only after the second round | Not built. It changes the commit rule, and delays each failover by a round |
| A second round without replicas too | In 9 restarts under load, two stored writes got 500: the stop flushed them, and no copy had their request ids. Without replicas there is no alarm to gain |
| The log keeps a commit record | Not if it repeated the unflushed entries of an older segment, and then trimmed the record's. Repeated entries now carry the latest mark |
| Slow-node detection is unaffected | `TestWritesStopWaitingForASlowNode` failed. Pending checkpoints had kept the ticks going by chance, and latency reports came late without them. A pending report now requests ticks |
| Goodput under overload is unaffected | `TestTwiceTheCapacityKeepsGoodputAndEvictsNothing` fell from 99.9% of the disks' capacity to 96.3%. The admitted requests moved in step, so the disks were idle between their rounds. Capping a batch at a half to an eighth of the limit gave at most 97.6%; pacing the limit over the average latency gives 99.8% |

**Tests.** The scenarios `two_old_disks_after_power_cut` and `commit_record_*`, `TestAcknowledgementWaitsForEachCommitRecord` and `TestRepeatedEntriesKeepALaterCommitRecord` were seen to fail without the fix.
The simulator checks the records of all verified members at each acknowledgement and configuration, and four mutations show that.
Four scenarios need a replica that does not know of an acknowledged write's commit, so they now run before `finalize-upgrade`.

**Not covered.** A write that is only read, and never acknowledged, can still lack the record. So can a primary that is promoted from an old disk or by `recover-cluster`, until it has fsynced the commit record of its no-op.

**Cost.** A second round trip and a second log sync for each write, with a 4 KiB block of log if no other batch shares it. A write holds its share of the memory budget for both rounds.
About twice as many writes are in flight at a fault, so more of them end with an unknown outcome when the shard stays unavailable or all of its copies stop.
`syncset bench --workload writes --duration 4s` on three nodes, in alternating runs on an overloaded machine:

| | One round | Two rounds |
|---|---|---|
| p50 in ms, one connection | 2.5, 1.8, 1.9 | 4.1, 3.5, 3.7 |
| p50 in ms at 2,000 writes/s | 3.1, 3.3, 3.6 | 5.7, 5.8, 5.7 |
| p99 in ms at 2,000 writes/s | 15, 13, 10 | 17, 17, 16 |
| Writes/s on 256 connections | 16,115, 20,520, 18,553 | 16,160, 17,319, 11,938 |
| Writes per CPU-second on 256 connections | 7,097, 7,041, 6,757 | 5,917, 5,864, 5,565 |
