# A third test of the storage and backup fixes

A model-run test of `8406e82`, on real processes with three cores of a busy machine. It took 30 minutes, and overlapped the fix. It found no loss and no wrong document.

## Finds

| Name | Regression | State |
|---|---|---|
| [`flush-reserve-fails-force-merge`](../bugs/flush-reserve-fails-force-merge.md) | Yes | Fixed. Its script is a race, and passed 18 of 18 attempts afterwards |
| [`restore-waits-for-small-disk`](../bugs/restore-waits-for-small-disk.md) | No | Open |

## What else was tried

| Test | Result |
|---|---|
| 28 restores under writes, with power cuts of one or all processes, pauses, and nodes without the repository | No wrong read, lost write, unequal copy or remaining staged table |
| 26 damaged logs of a sole copy. Each had five later starts, with missing manifests, further log damage, erasures, `accept-data-loss` or rollbacks | `salvage` returned the same number of documents after each start |
| SIGKILL and SIGTERM with a flush reserve, then a start on a full disk, also of `99148f8` | Every start served the full count of documents, and deleted an index |
| `max_age` during a rolling upgrade from `99148f8`, and beside a paused node | Snapshots kept expiring |
| The HTTP examples of `backup.md` and `parcel-tracking.md` from `99148f8`, and the flags of its commands | The examples pass, and no flag is gone |
| Read-only S3 locations of both releases, and templates of `99148f8` | Accepted, except as below |
| Nine scripts of these fixes | Eight pass. `erasure-ignores-quarantine` times out, because it waits for the `"failed":0` that its fix withholds |

## Verdict on a test (model-labelled)

`startNodeWithSmallDisk` is as strict. Without its new wait, the node could free the reserve after the test has filled the disk, which would make the tests easier to pass.

## Leads

These were seen, but not reduced to a broken promise.

- A read-only `base_path` that a `99148f8` cluster has registered gets a 400 until its first snapshot. That manual allowed it. The error names `verify=false`.
- If another file leaves more than the watermark but less than the buffers, a flush fails once or more before the node frees its reserve. With a `--disk-reserve` of 4 MiB or less, that took up to about 10 s, and expiry still completed.
- Three or six nodes on one disk of 500 or 600 MiB crossed the watermark briefly 9 times in four runs under writes, and 4 times on `83201bd`. No flush failed.
- After a crash and a rollback, `flush-reserve` stays until the next upgrade. It held 25 MiB of a full disk.
- Only read: a start removes `log/*.damaged` once the copy's log is intact, even if a table is corrupt. `salvage` then has only the flushed entries that the log still retains.
- Not tried: the flush reserve on ext4 or XFS, and a power cut on a full disk.
