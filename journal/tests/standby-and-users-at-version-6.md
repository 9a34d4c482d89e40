# The standby site and users across sites

A model-run test of commit `e84df044`, on real processes. Each find showed in 3 of 3 runs, and its control passed once. Run the scripts as root in a private network namespace.

## Finds, worst first

| Script | What happens | At `a0859184` |
|---|---|---|
| `failback-deletes-retained-documents` | The tail merges a raised retention and exits 0, without the documents that expired at the new site meanwhile. The failback's first step deletes their only copy | Yes |
| `tail-undoes-grant-revocation` | The tail silently gives back a grant that the promoted site has revoked | No |
| `tail-drops-concurrent-revocation` | After six changes of a user's grants, the other site's revocation is dropped, and the failback undoes it there | Yes, but the user was named |
| `recreated-user-survives-deletion` | A user created within the lag, created again after the failover and then deleted, ends up working at both sites | Not run |
| `tail-adds-alias-to-one-index` | A new alias of two indices gets only one: counts are wrong, and a resent scan is stored twice | No |
| `tail-deletes-user-after-finalize` | The tail deletes a valid user if the standby is finalized after its promotion | No |
| `tail-fails-at-released-standby` | A finalized source's tail never reaches a promoted site of 0.5.0 | No |
| `pages-drop-version-type` | A standby forgets that a small version is external, so the conflict import rejects a higher one | No |
| `tail-deletes-refused-create` | The tail deletes a document after a create's 409. Whether that is wrong depends on the client's intent | Yes |

## Covered without a find

- Four runs of about two minutes, with 43 failovers, moves and cancelled moves of two indices, and a failback after each failover and move. Three nodes and one controller per site; atomic groups, external versions and no-op updates through gateways.
  A node or the controller was killed during each fence and tail, and half of the tails were killed once. Two runs seeded failbacks from snapshots. Two started from 0.5.0, and finalized only one site.
  No acknowledged write was missing at the end of any tail, no search of the serving site saw a part of a group, and no writer got a 4xx other than 409 or 429.
- A tail through gateways with routing values of 9,500 changes, and of 7 MB, appeared whole. One of 45 MB, above the documented limit, appeared in parts.
- Failover, tail, failback, move and cancellation for eight pairs of 0.5.0, upgraded and finalized sites. Unless both are finalized, the conflict import rejects versions below 2^30, as its reference says.
- A template that conflicts with the standby's mappings and aliases; a write block during the tail; a conditional no-op.

**Only read, not run:** restores with `include_users`, password rotations, users of two sites that replicate to each other, the last administrator, disk images, network partitions, and a shard that stays unavailable during a tail.

## Second reading of the changed tests

| File | Verdict |
|---|---|
| `core/standby/model_test.go` | Stricter: it adds no-op updates, and changes of the source after many terms |
| `core/standby/users_test.go`, `users_version5_test.go` | Same cases and assertions. They now call the planners of version 5 directly, so they cover neither `buildVersion5Record` nor version 6 |
| `core/standby/tail_test.go`, `tests/standby/user_stamps_test.go`, `tests/deployment/migration_sources_linux_test.go` | New files, which replace nothing. Not reviewed |
| `tests/standby/manual_test.go` | Stricter: a scanner runs during the move, and the count stays exact |
| `tests/standby/metadata_test.go` | Stricter: two more routes |
| `tests/standby/user_tail_test.go` | As strict: only helpers are split |
| `tests/standby/proxy_test.go` | As strict for the merge, which moved from `_bulk` to `_tail`. The `_bulk` requests that classify conflicts no longer trigger an interruption; counting both would keep that |
| `tests/endpoints/standby_test.go` | Stricter. The `_metadata` steps go only to nodes, which is right: a secure gateway refused them at `a0859184` too |
| `tests/deployment/migration_guide_linux_test.go` | As strict: the same assertions, and the rollback block runs twice, as the guide now says |
| `journal/tests/repros-standby.patch` | As strict. The patched script passes, and fails (27 of 600 stale keys) with the fix in `NewTailOrigin` turned off |

`TestUpdateThatChangesNothingKeepsAVersionExternal` passes only because its version exceeds 2^30; see `pages-drop-version-type`.

## Leads

From reading the code, unless noted.

- Six password rotations at the old site within the lag revoke the promoted site's one new password by `MinChangeNumber`. The old site's then stays, against the documented rule, and the user is not named.
- `HasUserStamps` is recorded before replicas from version 5 adopt the source's identities. If the request ends between the two, and the source then narrows such a user's grants, the user stays shadowed with its old grants.
- `HasLostSourceState` is never cleared, so one old loss should fail the last step of every later move.
- `intersectGrants` deletes a user whose patterns overlap only in part, such as `scans-*` and `*-eu`.
- `isStandbyOf` takes any restored, fenced index without a source for a standby of every source, so another cluster's replicator can change its aliases.
- Pages do not carry `VersionWasLowered`, so a standby that was copied in key order can let an import undo a repair.
- A logged no-op probably restarts the document's retention age, and may be answered as `updated` after an internal retry.
- The second command of a move waits forever, with writes stopped, while the standby retains its last administrator or refuses the metadata.
- Seen: the restore of "Set it up" gets 400 for the second index of an alias (it needs `include_aliases: false`), and for a finalized source's snapshot at an unfinalized site. The page mentions neither.
