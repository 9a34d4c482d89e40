# A test of full disks in a mixed cluster, and of three last fixes

Model-labelled: a model that wrote none of the code ran `0e9e28c6` on real processes, with tmpfs disks of 64 or 128 MiB and a busy machine. The control was `889f2855`, which lacks
`52c1e86f`, `8c6af7c0` and `0e9e28c6`. Each case ran once unless a count is given, and the scripts are not in the suite. No acknowledged write was missing, except after two old disks.

## Find: unlisted copies take the space of their own replacements

A node deletes an unlisted copy of a degraded shard only if that copy, with its growth margin, exceeds the available space. A repair must also leave the node's headroom.
Between the two limits, the copy is neither deleted nor replaced. That is older than `52c1e86f`, which makes it likelier: while a full node keeps its copies, the leader can release all of them.

Three racks had one node each and 12 shards. The upgraded node missed some terms, and returned with a full disk under primaries of release 0.4.0.

| Code | In-sync copies on that node after `finalize-upgrade` |
|---|---|
| Control | 8 and 8 |
| `0e9e28c6` | 2, 2 and 6. Two of these runs were observed for 90 s, and did not recover |
| With the headroom in the node's limit | 7, 7 and 7 |

Without an old release, a drain and an `undrain` of a node with 13 MiB available left it one of 12 copies for 90 s.

## Unlisted copies under a primary of release 0.4.0 (`52c1e86f`)

| Case | Result |
|---|---|
| Growing data fills the upgraded node, which has primaries | It deleted two of 12 copies, and writes resumed |
| It returns full, and has missed only its own failovers | It had free space within 15 s in one run, and within 25 s in another |
| It returns full after more terms | It stays full until a primary is upgraded, as the manual says. Writes continue on two copies |
| Such a node with nine kept copies: `drain`, `remove-node` | Both ended at once |
| The same: a rollback | Release 0.4.0 started, and deleted eight of the nine within 20 s |
| The same: the upgrade and `finalize-upgrade` | All nine were deleted before the command, which succeeded |
| Two old disks, and the only copy of 200 writes is unlisted and on a full disk | It stayed. After the upgrade it raised the alarm, and `status` named it. The control deleted it |
| The controller has an old disk too, so a term number is used twice | The proof by the log's last term would be wrong here. But the node exited first, with its directory unchanged, and named `recover-cluster` |

While the node stays full, `status` advises freeing space or a drain, and does not say that an upgrade frees it. It never says "No problems.", for which the rolling restart waits.

The change of `TestReturningNodeDropsUnlistedCopyOnlyIfMembersAreAlive` is as strict as before. The test fails if `mayHoldMissingData` ignores whether a member is started.

## The other fixes

| Fix | Case | Result | Control |
|---|---|---|---|
| `0e9e28c6` | CPU time of an idle node with two watermarks free, in 8 s | 110 ms | 70 ms |
| | Tables written in 8 s of small writes there | 12 | 24 |
| | 15 s of overwrites at the watermark: crossings, and tables | 8 and 728 | 14 and 653 |
| | Three starts, an expiry and an index deletion, each without a free block | All succeeded | The same |
| `8c6af7c0` | Five restarts of three controllers with `--failure-timeout=3s`, each with a node paused for 2.8 s | No copy returned for a late report | Two returned, each about 3 s after an election |
| `62cc8852` | 12 starts of a `-race` build with a flipped bit near the end of every table | No race or panic. 70 of 96 damaged copies were found before the node connected, and all were rebuilt | Not run |

The control thus shows on real processes the cause that [the fix](../bugs/late-disk-report-returns-copies.md) had only modelled. With the fix, two copies returned once, when the paused node was declared down and their shards had one member.

## Not covered

Real file systems, lack of inodes, TLS, log copies, concurrent clients with a checked history, writes during the restarts of the remaining nodes, and a salvage of the kept copy.
Nor whether the node always detects a term number that is used twice, or whether the starts of the `-race` build met the moment that `62cc8852` fixes.
