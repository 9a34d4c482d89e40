# A flipped bit in the last log batch lost acknowledged writes

**Found by** a model-run test of the known issues. After a crash and one flipped bit, an index had 10 of 110 documents and was green, even if the node had idled
for a minute. With the fault on two of three copies, the intact third was truncated too.

**Cause.** Only a later batch proved that a batch had been synced. Recovery took every defect in the last one for a torn write, and removed it.

| Option | Verdict |
|---|---|
| An idle log appends an empty batch | Not built. It leaves a window after each acknowledgement, and a truncated file loses the proof with the batch |
| A marker that is synced later | Not built. A power loss would keep that window |
| Promotion distrusts a copy that cut its tail | Not built. Torn tails are normal after a power loss, so shards would wait for every member; and it does nothing without replicas |
| A marker in another file, synced between the batch and its acknowledgement | Built |

**Fix.** `log.synced` holds the newest segment and its synced size. A defect before that size damages the copies that may depend on it. A defect after it
was never acknowledged, so the rules of truncation and promotion need no change. The file has two slots in separate blocks. A power loss tears a batch or a slot, never
both, so with an invalid slot every visible defect counts as damage. From `format_version` 4 on, so it does with a missing file. Earlier releases ignore the file.

**What remains.** If a node loses its newest marker, and the last batch also vanishes without a trace, the files equal those of a power loss during the write of the
previous marker. It counts as the one old disk of the fault model.

**Tests.** `TestDefectInLastSyncedBatchIsDamage`, whose seven cases fail if recovery ignores the marker. `TestMissingPageIsTornTailOnlyInLastBatch` and `TestTornLogTail`
required that a defect in a *reported* batch be no damage, which is this bug. They now tear a batch that the marker does not cover; the first is renamed to
`TestMissingPageIsTornTailOnlyInUnreportedBatch`.

**Cost.** Each batch needs a second write of 4 KiB and a second `fdatasync`, on the path of every write. A copy on a slow disk therefore reaches `--failure-timeout` at half the
earlier `fdatasync` time. The node's report of a hung disk still counts one `fdatasync` per batch.

In three alternating runs of `syncset bench --rate 10000 --duration 6s` on a busy machine, the p50 rose from 0.83, 0.94 and 1.16 ms to 1.18, 1.63 and 1.92 ms. The p99 was 7.6, 11.3 and
6.9 ms before, and 6.7, 13.5 and 13.5 ms after. Runs with 161 power cuts, 28 of them on every process, lost nothing and needed no operator.
A shard whose other members are all damaged in this way, and whose intact member has restarted too, now waits for an operator, as after a defect in any earlier batch.
