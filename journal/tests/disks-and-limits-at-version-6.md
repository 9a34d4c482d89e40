# Model-run test of disks and search limits

Builds d0a97848 and f0011c92, compared with release 0.5.0 (a0859184). No acknowledged write was lost, and no answer was wrong.

## Finds

| Script | What happens |
|---|---|
| `expiry-does-not-free-quota` | A node's own writes reach a btrfs quota. A shorter retention then frees nothing, and writes stay refused, in 11 of 18 clusters |
| `flush-reserve-omits-postings` | Another program fills the disk while a secondary index on an array has buffered documents. Expired tables stay, and writes stay refused |

Both arise because expired tables are deleted only after a flush, and both need recent documents that do not expire. 0.5.0 fails both scripts too.

## What passed

- Six runs of 90 to 130 s with four writers and a checker of each key, on tmpfs, ext4, btrfs and a btrfs quota. The faults were no blocks, no inodes, a program that takes all freed space, SIGKILL and SIGTERM. Two runs alternated between both releases. No process exited, no copy was called damaged, and counts and `verify` agreed.
- 47 crashes during index creations, drains and flushes, each followed by lost or emptied segments, another copy's manifest or older manifests. Every read was right or failed.
- 20 crashes followed by restarts on a full disk, some with data of 0.5.0 and a rollback. All data returned; see the first lead.
- Snapshots, restores, rebuilds and `verify` with tables of both releases: mixed, after a rollback, and after `finalize-upgrade`.
- A start that waited 32 s at a quota leaked no descriptor or thread, and served once the quota was raised.
- 17 large searches gave identical answers on both releases. With short timeouts, each gave the same answer or 503. Scrolls whose pages timed out and were repeated returned each document once.
- Creations, templates and updates with large flat, dotted and deep mappings, also 16 at once.

## Requests that 0.5.0 answered, and that are now refused

Both follow from the documented reservations.

- Of 24 concurrent histograms with 62,000 empty buckets, 2 to 4 get 429. Such a histogram also took 1.3 to 2.2 times as long, on a shared machine.
- Of 16 concurrent small mapping updates, 11 get 429 if `_meta` has 60,000 IP addresses. `EstimateUpdateSize` counts the dots in values as levels.

## Second reading of changed tests

| Commit | Change | Verdict |
|---|---|---|
| ae35eb1e | The log's fixture returns the error of `Open`; a wait uses `lacksSpace()` | As strict |
| a20c713a | `query_timeout_test.go` moves to `read_timeout_test.go`, which adds scans; the codec's sample and the deadline test use the moved field | As strict |
| 3c978dea | The codec's sample has a timeout | Stricter |
| 42644d0e | `query_test.go` ignores an error that only a budget can cause | As strict |
| e84df044 | The expected failure of a fixed bug is deleted; the simulator keeps peer stamps | No assertion is weakened |
| 9804af25, 43c2705b | A fixture gets a field; a failure's cause is checked | As strict; stricter |

3d62bf81, 790a4f74, 02127ca9, a5252163, b4f53fac and b8a853ad change no line of an existing test.

## Leads

- Without `inode-reserve`, as in a directory of 0.5.0 or in a node's first second, repeated restarts without blocks and inodes leave reads at 503 (8 times). The process runs, and does not log `the start waits for disk space`. With the reserve, the restarts passed.
- Once, a node that was stuck at its quota did not exit within 60 s of SIGTERM.
- The resident memory of a waiting start grew by 70 KB/s, which may be uncollected garbage.
- By reading, `salvage` skips a copy's own intact tables if two have exchanged names, or if the manifest is another copy's of the same shard. It exports another index's tables if the manifest is that index's too.
- Not tried: swapped tables (only read), power losses during `closeInPlace`, lost segments of log copies, partitions and pauses, quotas of XFS or ZFS, a slow save of the state during a rack loss, and a direct measurement of leaked reservations.
