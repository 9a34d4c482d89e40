# Sixth test of the retention fixes

A model that wrote none of the fixes tested them for 33 minutes on real processes. Its verdicts are model-labelled.

| Fix | What was tried | Result |
|---|---|---|
| [Reads wait for an expiry](../bugs/hidden-expiry-returns-after-failover.md) | The finder's script, and a variant that raises and removes the retention while the survivor is paused | 4 runs of each passed. The variant lost documents in 2 of 2 runs before the fix |
| [Ticks after an election](../bugs/controller-crash-loop-stops-expiry.md) | 3,000 shards in 300 indices with a retention; all controllers killed, with and without a node. One run per build | No failed write. The longest took 0.61 s, and 0.66 s before the fix. In the first 15 s three nodes used 13.7 s of CPU time instead of 3.8 s, probably for their first closes; after the next election 7.3 s instead of 5.5 s |
| [Tombstone purges](../bugs/tombstone-outlives-retention.md) | A retention of 3 s under pauses and crashes, also mixed with `99148f8`: 13,000 deletes, older versions sent until one was accepted, and four feed mirrors | No older version was accepted before 3.01 s. All mirrors matched after 784 `purged` refusals. A new script shows the open part: 7 terms in 37 s purged nothing with a retention of 12 s |
| [Shared grants](../bugs/previous-release-restores-users-without-grants.md) | The finder's script, and reading | `99148f8` refuses the snapshot. None has the format before `finalize-upgrade` |
| [Ages in a snapshot](../bugs/snapshot-without-retention-loses-ages.md) | An election after the restore; 291 random changes of the retention with 115 restores and 110 crashes | **One regression, fixed:** [new documents expired early](../bugs/restored-index-expires-early.md). Reading found it; the random runs did not |

Four recorded histories of about 5 minutes under faults had no violation. They included snapshots, restores, `recover-cluster` and an upgrade. Ten older scripts about the feed, imports and expiry passed.

**Changed tests.** None was weakened or removed. `TestSnapshotStampsExcludeAnAgePause` only gained a case.

**A wrong guess.** The feed seemed to repeat each shard's first change. The checker had assumed that `_seq_no` starts at 1.

**Leads.**
- The simulator starts a restore at the committed clock, and the real system at the leader's reading. So it could not find the regression.
- Each tick visits every copy once per index with a retention. Thousands of such indices and frequent elections were not measured.
- `salvage` followed by `import` close to the end of `--tombstone-retention` was only read.
