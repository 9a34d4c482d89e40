# The reproduction scripts that checked nothing, a 409 and a 500

Model-labelled, by a model that wrote none of the product. Another model [has reviewed the repairs](#second-reading), and replaced three. The machine's load average was 20 to 65 on 32 cores.

On `7cbba80c`, 150 of the 160 reproduction scripts passed, none showed its bug, and ten ended in a harness error.
The scripts are read-only and outside this repository, so the repairs are in [a patch](repro-scripts.patch). Apply it to a copy of `repros/` with `patch -p1`.

## Repairs

All twelve scripts below pass on `66ad66ef`, also with `--control`. Their other options ran on `7cbba80c`. "Shows the bug" is the repaired script's result on `99148f8`. A dash means that it now needs a later release, so nothing proves that it could still detect its bug.

| Script | Why it failed | Repair | Shows the bug |
|---|---|---|---|
| `intact-copy-truncated-without-alarm` | A running leader detects the two old disks, so the loss does not happen | The controller is down from the images until the old disks start. The intact node logs the alarm | Yes |
| `salvage-applies-vanished-write` | Lines with `_unconfirmed` can lack `_source` | The other lines must equal what the new primary served. An import of the whole file must then change nothing | Yes |
| `restart-discards-downloaded-tables` | Its last batch closes a partition, which flushes it, so the snapshot has no record stream | One more batch follows. The restored count is checked too | Yes |
| `retry-reorders-bulk-items` | It passed here, but [can run out of ports](../variants-of-the-scripts.md#three-scripts-that-end-in-a-harness-error) | Its client closes connections without `TIME_WAIT`. One run sent 28,008 requests | Yes |
| `abandoned-create-returns` | It passed here, but has [a race](#the-409) | It waits until every thread has stopped | Yes |
| `snapshot-under-missing-mount` | `init` refuses cluster versions 2 and 3 | Versions 4 and 5. `--unfinalized` and `--register` pass too | - |
| `feed-reread-misses-purge` | The same | The same | - |
| `feed-skips-restored-documents` | The same | Version 4 | - |
| `finalize-ignores-paused-gateway` | The same | Version 4, with a gateway of 0.4.0 | - |
| `lost-segment-before-finalize` | It upgrades 0.2.0 without a full stop | The runner's previous release is 0.4.0. `--replicas` passes too | - |
| `rollback-after-interrupted-finalize` | The same | The same, and it probes a feature of version 5, which gets 400 before the finalization and 200 after it | - |
| `rollback-during-conversion` | The same, and a conversion now needs `--convert-data` | It converts 0.1.0 after a full stop. `--sigterm` and `--replicas` pass too | - |

Two limits remain:

- **`rollback-during-conversion` is looser.** The manual no longer offers a rollback from a conversion. The old release may now exit, as it does, and the new one must then serve all 40,000 documents.
  `TestConversionResumesAfterACrashAtEveryWrite` and `TestInterruptedConversionAllowsOrPreventsARollback` cover the engine's part.
- The triggers of `feed-reread-misses-purge`, `feed-skips-restored-documents` and `lost-segment-before-finalize` needed cluster version 2, at which no cluster can run now. They check the same promises at the lowest version that remains.
  `TestOlderClusterNeedsAFullStop` covers the refusal of older clusters.

**Wrong guesses.** My first probe for version 5 got 400 at every version, so that script reported a bug. I also first blamed the missing record stream on a new file name.

## Second reading

Model-labelled, by a model that wrote neither the product nor the repairs. The twelve scripts passed again on `dfc460b1`.
Three repairs had removed a trigger that users can still reach through `--convert-data`. The patch now has stricter versions of those, which replace their rows and limits above. They need release 0.2.0, as `SYNCSET_SECOND`.
To run them on `99148f8`, a wrapper removed `--convert-data` from the arguments.

| Script | Verdict on the first repair | Now | On `99148f8` | On `dfc460b1` |
|---|---|---|---|---|
| `rollback-during-conversion` | **Too loose.** 0.1.0 exits at `node.json`, so it never opens the half-converted engine. The script also accepted an old release that runs with damaged shards, which was the bug | It rolls back to 0.2.0, as the original does. That release must serve every document or exit, and the new one must then serve all | Shows the bug | Passes, also with `--control`, `--sigterm` and `--replicas` |
| `feed-skips-restored-documents` | **Too loose.** At version 4 the first pass records its omissions, so the trigger was gone. A consumer can still hold a cursor of 0.2.0 | 0.2.0 serves the first pass, and a conversion follows | Shows the bug | Passes, also with `--control` |
| `snapshot-under-missing-mount` | As strict, except for `--unfinalized`: a converted cluster can have a repository that 0.2.0 registered | With that option, 0.2.0 takes the earlier snapshot, and a conversion follows | `--unfinalized` shows the bug | Passes, also with `--control` and `--unfinalized` |

Allowing the old release to exit is a weaker promise than the original's, but it is the manual's: a conversion has no rollback. In the run, 0.2.0 opened the engine, deleted 8 of the 31 old tables, and then exited because of the controller's wire version. The new release served all 40,000 documents.

| Script | Verdict |
|---|---|
| `feed-reread-misses-purge` | Its check is unchanged, but it now equals its control. The faulty cursor was issued at version 2, which this release never does. `TestRewindCursorIgnoresOnlyTombstonesWhoseEffectTheReaderHas` covers the fix. A `resume_cursor` that an older release issued before a conversion was not tested |
| `lost-segment-before-finalize` | Its check is unchanged, and it still removes a segment with acknowledged writes. Nothing proves that it could detect the bug of version 2 |
| `finalize-ignores-paused-gateway` | As strict. The refusal names the paused gateway, so it passes for the right reason |
| `rollback-after-interrupted-finalize` | As strict. The probe got 200, and both rolled-back processes named format 5 |
| `salvage-applies-vanished-write` | As strict. It ignores the unconfirmed lines, but adds the import, which rejected both |
| `intact-copy-truncated-without-alarm`, `abandoned-create-returns`, `retry-reorders-bulk-items` | As strict. Only their set-up changed |
| `restart-discards-downloaded-tables` | Stricter, because it also checks the count |

## The 409

`abandoned-create-returns` once got a 409 for its second create. The alternative to a race in the script was that a node had applied that create twice, or had answered wrongly.

`kill` returns before a process has stopped. The other threads run until the one that takes `SIGSTOP` gets a core, so they can still apply the first creates. The 409 is then right.
To tell the cases apart, the two attempts got different documents, and the pauses alternated between the script's form and one that calls `waitpid` with `WUNTRACED`.

| Condition | Waits for the stop | Pauses | Threads still ran after the ten requests | Pauses with a 409 |
|---|---|---|---|---|
| Eight other scripts on the same four cores | No | 13 | 3 | 0 |
| The same | Yes | 12 | 0 | 0 |
| The node's main thread also has `SCHED_IDLE` on a busy core | No | 6 | 4 | 4 |
| The same | Yes | 6 | 0 | 0 |

Each of the 35 conflicts was with the first attempt's document, at version 1. In two pauses the "paused" node had answered all ten requests. The original run's log no longer exists, so this shows a sufficient cause, and no wrong answer.

## The 500

[One write beside a log copy](recovery.md) got a 500 after its timeout on an overloaded machine, and the logs showed no cause. Its record has neither the request nor the logs.
Here a shard had its primary and a log copy, and no node was free. Each row has six writes with `timeout=2s`.

| Fault | Status | What the logs say |
|---|---|---|
| The log copy's disk calls pass through `strace` without a delay, with or without the pauses below | 201 | Nothing |
| The log copy's node is paused for 3 s | 500 | The node is declared down |
| Its disk stalls for 2.5 s | 500 | The node "has a stalled disk" |
| The same, while all nodes are paused for 250 ms in each second | 500 | **No cause**, only that nodes applied a state |
| All processes are paused for 3 s | 201 | Nodes connect again |

The fourth row has every recorded symptom. The leader [ignores a stall on a node whose timers are late](control-plane-churn.md#the-missing-log-copy), so an overload also removes the warning.
Every write with a 500 was stored once, so "outcome unknown" was true. That makes a stalled disk the likely cause, but the record cannot prove it.

## The checks that the shared package had lost

[The merge of `chaos` and the audit](../independent-check.md#one-package-for-chaos-and-the-audit) deleted a feed consumer and three test files. Each of their cases was compared with what remained.

| Deleted | What remained | Now |
|---|---|---|
| A consumer that is killed while it writes a page, and stays down for up to 3 s | An immediate second request with the same cursor | `restartingConsumer` has the same schedule, and only the complete lines of its output are checked. That output is in memory; the old file was never synced either. Mock feeds that skip or repeat a page after the restart fail |
| A key's version rises in the feed | Only for documents | A tombstone must have its deletion's version. Two altered records fail only with this check |
| `TestCheckHistory`, 12 cases | The nine violations had counterparts. No correct record had an update of a missing document, an external version equal to a tombstone's, or a read before an unknown write applies | All 12 are in `TestSequentialHistoriesOfOneKey`, which also requires the error of `CheckFile` |
| Its check of `KEY.html` | Nothing | Nothing, because that drawing was deleted |
| `TestParseResponse`, 16 responses and two errors | 13 responses and the refused connection | A correct and an altered source, two hits without ids, and an expired deadline |
| `FuzzParseResponse` | Only gets and index requests | Every kind of request in the table of responses |
| 20,000 random histories against Porcupine | With moved intervals, but no altered reads | 20,000 more, in which a read has another's result |

| Run with the new checks | Operations | Result |
|---|---|---|
| `66ad66ef`, seed 801, eight scenarios | 58,170 | **Failed** before its final reads: `recover-cluster` asked for `--accept-data-loss`. The other checks had no violation |
| `96f49f6b`, the same command | 80,964 | No violation, with two recoveries |
| `96f49f6b`, the upgrade from 0.4.0 | 59,299 | No violation |

In the failed run, a paused primary was replaced, all nodes crashed, an unverified promotion followed, and the controllers were lost 8 s later.
That is the variant of [the second recovery's bug](../bugs/second-recovery-asks-for-data-loss.md) with a promotion in place of the first recovery, which `96f49f6b` fixes. A seed does not fix the timing, so the later run does not prove that fix.
