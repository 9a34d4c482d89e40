# A model-run test of the recovery fixes

About 33 minutes, on real processes. It covered a term's origin, the saves before a flush and for a new node, salvaged deletions, and imports of restored indices. The refusal of an empty primary was only read, and its scripts rerun.

## What passed

- About 450 rounds that killed every process within 1.6 s of failovers, leader changes and joins, under load. Some included `recover-cluster`, a cluster mixed with `99148f8`, or its finalization. No node exited, no recovery named
  a divergence, no write was lost, and `verify` passed. SIGKILL keeps the page cache, so unsynced data was not tested.
- 107,754 recorded requests under faults during an upgrade with TLS, including the feed. The only violations were two of `99148f8`'s order of bulk items, before the finalization.
- A node with a term of another history exited at each of three starts, so an exit does not flush the evidence.
- A bootstrap of 150 nodes took 3.3 s, against 3.6 s before the fixes.
- Salvaged deletions keep their routing values, and their import can be repeated. The salvage of `99148f8` reads a log whose no-ops have a source, and its import rejects deletions.
- Twelve of fourteen earlier scripts. The other two use the commands of the earlier manual, as [their](../bugs/deleted-index-recovery-drops-newer.md) [entries](../bugs/wrong-deletes-recovery-alters-documents.md) explain.

## Finds

| Bug | Regression | State |
|---|---|---|
| [A join blocks a node with a hung disk](../bugs/join-blocks-hung-node.md) | Yes | Fixed |
| [An import needs shard 0](../bugs/import-needs-shard-0.md) | Yes | Fixed |
| [An import overwrites a later write in a restored original](../bugs/import-overwrites-in-restored-original.md) | No | Fixed |
| [An import undoes a write after diverged histories](../bugs/diverged-import-undoes-later-write.md) | Only the deletion | Fixed |

## Model-labelled verdicts on changed tests

| Change | Verdict |
|---|---|
| `TestShardStartsEmptyOnlyIfNoLiveMemberIsIntact` | The old test expected the bug. The new one keeps the stale copy, and is stricter |
| Salvage tests | They expect the deletion's line, and only gained assertions |
| `e2645ac`, the audit's wait for health | The workload and timeout are those of `83201bd`, and fewer problems are ignored. It was weaker in one respect: a node that had been healthy once was not asked again. After the load, all nodes must again be healthy in one pass. During it they need not, because new indices rightly lack a primary |
| `cf53d48` | No assertion changed. Most HTTP tests no longer use a node's raw sockets; those of abandoned requests and all real processes do |
| The simulator's old disks | Stricter: one per shard instead of one per cluster |
| The upgrade test | It only gained a refusal beside a paused gateway |
| Chaos's resource faults | Stricter: disks also hang during a start, and starts can lack descriptors. Read errors fell from 75% to 60% of such starts, and full disks from 25% to 20% |

A second model read the tests that these fixes changed:

| Change | Verdict |
|---|---|
| `TestNewNodeIsSavedBeforeItCanGetACopy` | The old test required a save at the join itself, which was the regression. The new one checks the exact saved version in eight steps instead of three, for a new shard, a new copy, and a join with a copy. It is as strict for every node that can hold data. A node without a copy may now be unsaved, which loses no write |
| `TestRecoveryFromMistakes` | The old test was wrong: it expected version 1000 to replace a later version 500, which the manual allows only for timestamps. Every assertion remains, with the same order of versions. `TestPlainImportKeepsLaterWritesOfAnOriginalThatWasRestored` covers the low versions |
| The audit's `waitUntilHealthy` | Stricter: after the load, a failed check starts again at the first node. The timeout, the checks and the behaviour during the load are unchanged |

## Leads

- A salvaged line limits only the term. Salvaging an outdated copy into a shard that is still in that term can replace or delete a document whose version started again after an expiry. This was read, not run.
- A saved export of a restored index names its original, and its positions mean nothing if that name is created again. The import then replaced later writes, as any import of a higher version does.
- A snapshot and restore right after a failover, and 3,000 shards, were not run.
