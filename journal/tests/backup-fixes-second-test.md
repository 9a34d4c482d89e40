# A second test of the backup fixes

A model-run test of `839757d`, on real processes with an S3 mock that has one endpoint per node. It took 31 minutes, and overlapped the fixes.

## Finds

All are fixed, and each has an entry in `bugs/`.

| Name | Regression |
|---|---|
| `omitted-index-loses-last-backup` | Yes |
| `finished-node-fails-snapshot` | Yes |
| `replacement-copy-hides-restore-error` | Yes |
| `handoff-snapshot-has-no-history` | No. An earlier lead, now shown to delete a needed snapshot |
| `restart-prevents-restore-exclusion` | No |
| `outage-during-download-delays-exclusion` | No |
| `omitted-index-files-stay` | No |

## What else was tried

| Test | Result |
|---|---|
| Restores under writes, with crashes of one or all processes, pauses, and nodes without the repository: 4 complete rounds before the fixes, and about 50 with some or all of them | No wrong read, lost write, unequal copy or remaining staged table. Two more rounds hung before the fixes |
| Manual and scheduled snapshots under writes, faults, deletions, cleanups and a recreated index: 15 rounds, and 11 with processes that alternate with `99148f8` | Every `SUCCESS` restored every write from before its start. One run ended after 8 of 10 minutes without a message, apparently by an outside signal |
| 90 policy runs with flipped bits, `accept-data-loss` and a changing `max_count` | A restorable snapshot of each history stayed |
| A location that is shared with `99148f8` | No wrong data. That release lists an omitted index, and refuses to restore it, as the fix recorded |
| A restore of 1,000 shards beside a node that gets 503 | 161 shards after 270 s before the fixes, and all after 120 s with them |
| Daily schedules in 12 time zones for a year, as a unit test | One run each day |
| 24 earlier scripts, and those of the fixes of erasure, salvage, ages and lost manifests | They pass, except three that run the recovery commands of the old manual |

## Verdicts on tests (model-labelled)

| Test | Verdict |
|---|---|
| `TestListExpiredIDs` | The old case required a bug. The new one also checks a failure after the success |
| `TestFailedSnapshotIsAProblem` | The old setup required a bug. The assertions are the same |
| `TestUploadsWaitForPinnedMemory` | As strict. It fails without the charge, and without its release |
| `TestEachLocationKeepsItsRateLimit`, `TestRefusedDeletionRepeatsNoReadBack`, `TestListingDoesNotWaitForReadBack` | As strict, by reading: they hold the limits of the job's own location |
| `TestRecoveryFromMistakes` | Sound, by reading: it runs the manual's scripts, and checks long numbers, versions and later writes |
| `TestPolicyDeletesOnlyOnProof` | It caught three of four mutations. No test of the package noticed `max_age` applying without a majority of clocks, so it has that case now |

## Leads, only read

- A manual snapshot that names a deleted index has `SUCCESS` and no `failures`. Only `indices` shows the omission.
- When about nine requests in ten fail, a listing can take a good record for unreadable, and show its snapshot as `FAILED`.
- If a snapshot's record is unreadable when the next one starts, that one inherits from an older parent. The read-back assumes that shared files were inherited through every snapshot between.
- After `accept-data-loss` and a repair with `force`, `salvage` can prefer the replaced version from an unmerged table of the same copy.
- Not tried: a power cut during a restore, and the memory of several busy repositories.
