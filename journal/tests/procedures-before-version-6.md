# The operator's tools: report of a model-run test

Tested at `e18683ba`, for about half an hour, on unchanged processes.

## Finds, worst first

| Script | What happens |
|---|---|
| `failed-restore-advice-deletes-writes` | One shard of a restore fails, and the others acknowledge writes. `status` advises deleting the index, and neither a snapshot nor an export can save those writes first |
| `snapshot-contains-later-mistake` | A snapshot that began before a retention was shortened is `SUCCESS`, and lacks half of the documents. The manual's procedure then exits with 0. This was a lead |
| `recovery-misses-old-disks` | `recover-cluster` continues from two disks that are 25 s behind, without a risk or a flag. This was a lead, and needs two old disks as well as lost controllers |

## Covered without a find

- **Random operations under load**, for 18 minutes on five nodes and three controllers, beside kills, SIGTERMs and pauses: drain, undrain, `remove-node`, disk replacement, snapshots beside a policy, restores with changed settings,
  `recover-cluster` (also during restores and drains), `_forcemerge`, and changes of the replicas, the retention and `indexed_fields`. After each one, a checker compared every key of the live and restored indices with the acknowledged versions,
  by a full and an indexed search, and ran `verify`.
- **Erasure**, in the second half of those runs: after `"failed":0`, no file of any node had the deleted value, also inside compressed chunks. Before the deletion, the same scan found it.
- **Controller membership**, in three runs of three minutes: one to five controllers, reused names, empty disks, removed controllers that keep running, and full restarts. No acknowledged template was lost, and a leader always returned.
- **"Replace a disk"**, 24 times in a row, continuing as soon as the status listed no problem.
- **Snapshots of two earlier releases and of a recovered cluster**, restored into a new cluster with `indexed_fields`, a write block or another retention, and then recovered again. Contents and expiry times were right.
- `recover-cluster` with about 16 MiB of mappings and 631 shards. Malformed durations and counts in policies and retentions.
- **Read:** the backup service, most of the repository package, the snapshot API, cluster recovery, age pauses, erasure, and controller membership.

## Not covered

S3, secure clusters and users, gateways, network partitions, power loss, full or hung disks, salvage, `accept-data-loss`, `override-recovery`, `relocate-controllers`, upgrades, and clock changes.

## Leads

| Lead | Evidence |
|---|---|
| B23 says that every file is checked within about 32 snapshots, and repaired. A shard's `records` file is never reused, so later snapshots neither read it back nor replace it. A restore stayed stuck after a new snapshot of the original | ran once |
| A drain does not move the copy of a shard whose restore keeps failing. `status` advises adding a node, although one is free | ran once, for 12 s |
| `export --retry-timeout 3s` took 48 s to give up on an unavailable shard | ran once |
| The manual's name `scans-restored` matches the pattern `scans*`. Searches of that pattern get 503 while it is incomplete, and would count documents twice afterwards | ran; read only |
| If an alias was removed from the original to stop its writers, the restored index gets it and their writes. Step 6 of "Recover from a mistake" then deletes that index. See `restore-sets-write-index` | read only |
| A copy whose id is in a recovery's identifier gap fails `HasIssuedCopy`, so `listStaleCopies` ignores it once its index is deleted, and `_forcemerge` can report `"failed":0` beside it | read only |
| A change of a repository sends its record twice. With about 10,000 indices and a running snapshot, a change of its rates may exceed the limit of a request | read only |
