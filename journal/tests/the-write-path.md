# A test of the write path

This model-run test was the first of three changes together: [the log that proves its last batch](../one-sync.md), [one round with a quarantine](../one-round.md) and [the detection of old disks](../old-disk-detection.md).
It read their code, and then used real processes on a very busy machine. Power cuts came from a FUSE file system that drops unsynced directory operations and tears unsynced writes by sectors.

No run lost an acknowledged write inside the fault model, marked a copy falsely as old or damaged, or needed an operator there. No case outside the model was worse than [the table](../../docs/guarantees.md#fault-model).

## Finds

Each has a Go test that fails without its fix.

| Find | Cause and fix |
|---|---|
| While a shard had a log copy, `status` advised `accept-data-loss` on an earlier base copy, and the command refused the former primary as ending "at 0:0". The advice kept 131 writes where that primary had 357 | The ranking compared a copy's pointer with one from a clone of the shard. It now compares ids |
| An index without replicas warned of unproven writes after 3 of 35 power cuts | Its torn batch counted as unproven, although its writes wait for the sync marker. It is now routine, and 16 more cuts gave no warning |
| A torn batch gave the warning although the shard had its writes from another copy | The class now waits until the copy is verified, and is routine if its log has all of those writes again |
| `drain` and `remove-node` took a node with unproven writes out of the cluster, and the warning vanished | The removal of a running node is refused until they are discarded, as for a copy that has diverged |

## What held

| Test | Result |
|---|---|
| 424 power cuts at chosen file operations and during starts, under load, with 0 to 2 replicas, recycled 1 MiB segments, merges and restores | No violation |
| 294 power cuts of every process, some after an outage with log copies, and some with one old disk | Every acknowledged write was read back |
| 45 power cuts of every process across an upgrade from 0.4.0, rollbacks, mixed releases and an interrupted finalization | The same, also without replicas |
| Seven kinds of corruption of the last batch, after a kill that directly followed its acknowledgement, on one or two of three copies and on an only copy | Always damage, and never a missing document |
| Two disks revert that batch | The third copy quarantines it and warns |
| Two or three images from 11 s earlier: with restarts of the controllers, from before the finalization, without replicas, beside a log copy, and through ten swaps of directories | The shard waits, and has every write once a current directory returns |
| All nodes move three times to copied directories and new addresses | No mark |
| Two images from 0 to 3 s earlier under load, with a third copy that is listed, replaced, or behind a trimmed log (20 runs) | Each loss was reported, and `salvage` had every lost write. Two runs waited instead |
| A power cut before each file operation of the quarantine; a full disk; a full or hung quarantine directory | The copy waits, and the write is saved and reported afterwards |
| `_forcemerge`, expiry and index deletion | Each removes the file. The merge reports a failure while the node is down, full or hung |
| `recover-cluster` with an unmarked write that only one copy has | It names the copy, needs `--accept-data-loss`, and keeps it |
| The independent check, once with partitions and once with an upgrade and a rollback | No violation in 861,081 operations and 279 faults |

## How often a power cut of the whole cluster warns

Three nodes had six shards and ten writers.

| The nodes start | Restarts with the warning |
|---|---|
| At once, before the fixes | 20 of 94 |
| At once, after them | 2 of 12 |
| 2 s apart, before them | 7 of 16 |

So the warning is **not rare**, and the fixes remove only a small part of it. With a start at once, most warnings come from a torn batch whose writes no other copy has. This file system tears far more batches than a real disk would.
Calling every torn batch routine would end those warnings. That was rejected: when all disks lose part of a synced batch from a volatile cache, the torn batches are the only trace of the loss.

## Limits that remain

- A `_forcemerge` also erases a suffix that a returning node saves while the merge waits for it, so nobody sees that warning.
- If only the quarantine's directory hangs, `status` says that the copy is catching up, and names no cause.
- By the code, a node on a completely full disk does not start if its torn batch exceeds the space that the start frees. A small torn batch was saved on such a disk.

## Second reading of changed tests

| Test | Verdict |
|---|---|
| `TestCrashAtEveryFileOperation` | It is stricter, because it keeps its seeds and adds three with the lazy marker |
| `TestDefectInLastSyncedBatchIsDamage` | It is as strict. The flip still hits the record's header, and a new test covers the batch's header |
| `TestErasureDoesNotBlockTheWriterWithZeros` | It is as strict, because recycled and new segments no longer differ |
| `TestTornLogTail` | It tears with filler instead of zeros, which is what a power cut now leaves |
| `TestCursorOfALostEntryIsRefused` | It stops the controller so that the old disk stays undetected, and its expected cursor is more exact |
| The simulator's check of commit records | It still applies at cluster version 4. Its successor covers every discarded write, acknowledged or not |
| `TestCopyWithLostWritesIsKeptForSalvage` and `TestUnsavedTermOfAnotherHistoryIsDetected` | They wait 1 s where the table says 250 ms. The simulator checks that bound, but assumed the log's 160 ms, which nothing tested. `TestCommitMarkIsDurableAfter160Milliseconds` now does |
| `TestSalvagedCopiesCanBeImportedInEitherOrder` and `TestCopyThatARecoveryLackedIsImportedWithoutConflicts` | They failed with one round, because `salvage` lists the writes of the last 250 ms before a crash as unconfirmed. This test added the same wait to them, and kept their assertions |
