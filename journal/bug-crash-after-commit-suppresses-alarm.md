# A copy that crashed right after a commit truncates it without an alarm (open)

**Found by** a model-run test of what [an earlier fix](bug-intact-copy-truncated-without-alarm.md) left open.
All three nodes crashed right after a `_bulk` of 100 documents, and two returned with old disks. The intact third then discarded the documents and joined, with green health and no alarm. With the crash 2 s later, it refused and logged the alarm.

**Cause.** An idle log records the committed `seq_no` up to 200 ms after the commit. After an earlier crash, the last batch looks uncommitted.

**No fix is possible with one round of replication.** Take a run in which only the third copy has synced the batch when all crash. Every disk, the controllers' too, then equals that of the run above.
In this run the copy must discard the batch: it was never acknowledged, and refusing would stop a copy after an ordinary power cut. To tell the runs apart, each copy must sync
something after another copy has synced the batch, and before the acknowledgement.

**Attempt with two rounds.** The primary logged a no-op after each commit, which carries the committed `seq_no` to every log, and acknowledged only once that had committed. The script then got its alarm in 3 of 3 runs.
`syncset bench --workload writes --rate 5000`, in alternating runs on an overloaded machine:

| | p50 in ms | p99 in ms |
|---|---|---|
| One round | 22, 21, 17 | 54, 54, 50 |
| Two rounds | 35, 750, 40 | 140, 1,044, 100 |

**Why it is not in the product.** It doubles the syncs and round trips of every write, and the no-ops change the `_seq_no` that clients see. It saves no write within the fault model, which excludes two old disks: the shard has already
served without the batch, and only the alarm and the copy for a salvage are gained. A commit record without a `seq_no` would avoid the gaps but not the cost; it was not built.

**Test.** `tests/knownbugs/testdata/gaps/crash-after-commit-suppresses-alarm/repro.py`, which is expected to fail.
