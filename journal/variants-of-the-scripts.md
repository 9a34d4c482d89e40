# Variants of the scripts that showed the bugs of 99148f8

Most fixes were checked only with the default form of their script. The scripts' descriptions name 108 more forms: other options, environment variables and companion scripts.
A model-run test ran each once on `ba7de9f` and once on `4e563ee`, on a busy machine, with the same results. None showed a bug, and three could not finish.

| Kind of bug | Variants | Pass | Cannot finish | Show the bug on `99148f8` |
|---|---|---|---|---|
| Lost data | 58 | 57 | 1 | 36 of 57 |
| Wrong answers | 16 | 14 | 2 | 12 of 16 |
| Crashes, memory and access | 10 | 10 | 0 | 6 of 9 |
| Shards that stay down | 22 | 22 | 0 | 13 of 21 |
| Other promises | 2 | 2 | 0 | 2 of 2 |

Three long variants were not run on `99148f8`, and the others used today's `examples/` and `deploy/`. The 36 that pass there too say little about a fix: many are cases that never failed, and some depend on timing.

## Variants that cannot finish

| Variant | Why |
|---|---|
| `feed-misses-reused-seq-no --flip`, with and without `--no-trim` | It needs a flipped bit to lose the last batch silently. That is [fixed](bugs/last-log-batch.md): the only copy is reported as damaged, so the primary that the script waits for never comes. With an old disk as the cause of the loss, the script passes |
| `recovery-undoes-admin-change --fault=eio --change=minimum` | It requires a 200, although its description also accepts a change that is not acknowledged. A node now saves a changed `min_in_sync_copies` before it acts on it, and exits if that write gets EIO. The client gets no response |

## Replacements

Each case that cannot finish, and each that follows the released manual (below), has a replacement that differs only as the table says. All six pass.

| Script | Difference | On `99148f8` |
|---|---|---|
| `feed-misses-reused-seq-no --flip`, both forms | If the shard stays red, the feed must not answer 200. The runbook's `salvage`, `accept-data-loss` and `import` then cause the loss. The final check is unchanged | Shows the bug |
| `recovery-undoes-admin-change --fault=eio --change=minimum` | A change without an acknowledgement is repeated on another node, and must then survive | Shows the bug |
| `deleted-index-recovery-drops-newer`, with today's commands | `--replace-existing` | It has no such flag |
| The same, with the released commands | Also passes if the import exits with 1 and names the line, as its description says | Shows the bug |
| `wrong-deletes-recovery-alters-documents` | Today's `grep` and `import` instead of `jq` | It has no `--keep-existing` |

## Variants that pass with a red shard

These scripts accept 503. In six variants, one copy is intact, yet the shard waits for an operator: `last-log-batch` with the fault on two of three copies (four variants) or on one of two, and
`lost-segment-before-finalize --replicas`. All nodes have restarted, and a restarted member needs a second answer, as [the fault model](../docs/guarantees.md#fault-model) says.
With the fault on one of two copies, `99148f8` turned green with all documents, so this is a cost of the fix.

## Four scripts whose default form still failed

Earlier fixes had changed a procedure or added a limit, and blamed the scripts. For two of them that was wrong, because people keep following the released manual.

| Script | Result |
|---|---|
| [`retention-recovery-overwrites-newer`](bugs/retention-recovery-overwrites-newer.md) | Passes unchanged. The earlier commands keep later writes |
| [`user-limit-exceeds-budget`](bugs/user-limit-exceeds-budget.md) | Passes unchanged. Users share equal lists of grants |
| [`deleted-index-recovery-drops-newer`](bugs/deleted-index-recovery-drops-newer.md) | Still fails. The earlier import now rejects the line and exits with 1, which the script's description accepts but its code does not. The import cannot know which document is newer |
| [`wrong-deletes-recovery-alters-documents`](bugs/wrong-deletes-recovery-alters-documents.md) | Still fails. `jq` rounds the number and drops the version before the cluster sees the request |

## Three scripts that end in a harness error

In each, the script is at fault.

| Script | Error | Go test |
|---|---|---|
| `intact-copy-truncated-without-alarm` | It waits for two old disks to serve. Its images are 5 s old and its controllers keep running, so the leader now [detects them](old-disk-detection.md), and `status` says so. When the third node returned, all 101 documents were there | `TestOldDisksWaitForAnIntactCopy` has that schedule. `TestCopyWithLostWritesIsKeptForSalvage` stops the controller to reach the loss. It requires the status and the salvaged write, and now also the alarm in the log |
| `salvage-applies-vanished-write` | It expects `_source` in every line. Its two uncommitted writes now have extra lines with `_unconfirmed`, because the promotion after a crash of all nodes cannot prove that they were never acknowledged | `TestSalvageDoesNotApplyTheWritesOfADeposedPrimary` is new. The confirmed lines must equal what the new primary served, and an import must change nothing |
| `retry-reorders-bulk-items`, sometimes | It binds a port for each request, and has 28,232 for a run that is shorter than `TIME_WAIT`. With all ports, three runs passed with 17,000 to 18,000 requests. With 7,233 ports, it got `EADDRINUSE` and ended in `get_primary`, in two runs of two. The original error's log was not available, so this cause is inferred | `TestRetryAnswersNoItemFromLaterWrites`, and the simulator's `checkResultOrder` |

## Second reading

This review is model-labelled. A model that had written none of the replacements compared each with its original, and ran it once on `9c49b42` and on `99148f8`, with the results above.
On `9c49b42` it also ran the originals, except `--flip --no-trim`.

| Replacement | The original | As strict? |
|---|---|---|
| `feed-misses-reused-seq-no --flip`, both forms | Cannot set up its case: no primary comes | Yes. The final check is the same, and a 200 from the red shard also fails. But `accept-data-loss` changes the history id, which alone gives the 410. So only the default form, which passes unchanged, tests the fix of the feed |
| `recovery-undoes-admin-change --fault=eio --change=minimum` | Wrong: it requires a 200, which its description does not | Yes. The first request and the final comparison are the same, and the retry must be acknowledged |
| `deleted-index-recovery-drops-newer`, released commands | Wrong: its description accepts a failed import, and its code does not | As strict as that description, and looser than that code. The document stays outdated, but no longer silently |
| The same, today's commands | Follows a procedure that the manual no longer has | Yes: the check is unchanged. Its exit status 1 on `99148f8` comes from the unknown flag, and proves nothing |
| `wrong-deletes-recovery-alters-documents` | **Right about the released manual**, and it still shows the bug. No server can restore what `jq` has dropped | Yes, for today's procedure: both checks are unchanged. It cannot run on `99148f8`. Whoever keeps the earlier command still gets a rounded number and version 1, without an error |
