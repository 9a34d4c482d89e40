# Fixes from unreleased work

Commit `79917b8` has a standby site and speed work that are not released. Its journal also names many bugs. A model checked them against `99148f8`, and ported only fixes.
"Shown" means that a test failed without the fix. "Read" means that only the code or that journal was read.

| Bug | In `99148f8` | Result |
|---|---|---|
| A gateway joins another sender's request, or makes its retry report a write that was not stored | Shown | [Fixed](bugs/gateway-falsifies-retry.md) |
| `export --from-opensearch` sends the cluster's password | Shown | [Fixed](bugs/export-sends-cluster-password.md) |
| The leader panics after placing a busy shard | Shown | [Fixed](bugs/placement-of-busy-shard-panics.md) |
| A hung repository mount exhausts a node's threads | Shown | [Fixed](bugs/hung-mount-exhausts-threads.md) |
| Slow controller disks prevent elections | Shown | [Fixed](bugs/slow-controller-disk-prevents-election.md) |
| `status` calls a shard with a full replica writable; the rehearsal fails at its full disk | Shown; read | [Fixed](bugs/full-replica-reported-writable.md) |
| One full disk stops its shards until an operator acts | Shown | [Fixed](bugs/full-disk-stops-its-shards.md), and [without the rebuild delay](bugs/full-replica-disk-refuses-writes.md) |
| `verify` fails for shards whose configuration changes | Shown | [Fixed](bugs/verify-restarts-on-handoff.md) |
| Nodes accept any nesting from a gateway | Shown | [Fixed](bugs/gateway-nesting-not-validated.md) |
| A starting node holds its clients | Shown | [Fixed](bugs/starting-node-holds-clients.md) |
| A replica's return makes its primary count as isolated | Shown | [Fixed](bugs/returning-replica-isolates-primary.md) |
| Nodes on probation block a slow node's verdict | Shown | [Fixed](bugs/probation-blocks-slow-verdict.md) |
| A repeated `remove-controller` or `add-controller` reports a failure | Shown; read | [Fixed](bugs/repeated-controller-change-fails.md) |
| A deposed leader with a hung disk reports that it leads | Shown | [Fixed](bugs/hung-leader-reported-as-leader.md) |
| The manual omits `undrain`, a new node's backup flags, a removed node's unit and the gateway's user | Read | Fixed in the manual |
| A read error during a start deletes manifests | Yes | Already known |
| A failed `Stat` creates `log.range` | Read | Already fixed with the log's other bugs |
| A deletion during the next snapshot frees no files | Yes | Already known |
| Pooled buffers, large updates and concurrent large searches exceed `--memory-budget` | Yes | Already known |
| A copy that cannot keep up is never added back | Yes | Already known, as a lead |
| A leader with a slow disk or network stays the leader | Yes | Already known, as a lead |
| Healthy nodes get slow verdicts; connecting clients get a node evicted | Yes | Already known |
| Saturated links look like faults: healthy copies are removed, and do not return under that load | Shown | [Most removals fixed; **open** in part](bugs/saturated-link-removes-copies.md) |
| A leader that is being cut off evicts a healthy rack | Shown | [Fixed](bugs/cut-off-leader-evicts-rack.md) |
| A restarted node reports a stalled disk for under a second | Shown | **Open**; the check is known, but not what delays it. With a build that logs the checks, it showed in one of 60 restarts with 1,000 copies and 1,500 requests a second, and in none of 68 with 2,000. The disk's checks were clear: one iteration of the event loop exceeded the failure timeout of 600 ms, in three heartbeats about 2.5 s after the start, and the leader declared the node down. The cluster became green again by itself. Other tests overloaded the machine (a load average of 148 on 32 cores two minutes later), so a lack of CPU is likely, but unproven. In the last 27 of those restarts, no heartbeat found an iteration older than 150 ms. It costs time and no write |
| A policy's run that is abandoned as it starts is listed as `FAILED` | Shown | [Fixed](bugs/abandoned-policy-run-is-failed.md) |
| Each failing copy of a restore replaces the index's failure once a minute, and nothing clears it before the restore ends | Shown | [Fixed](bugs/restore-failure-outlasts-cause.md) |
| Cut-off gateways cause elections while the leader pauses | Shown | [Fixed](bugs/cut-off-gateway-causes-elections.md) |
| 1,000 starting gateways delay a node's restart | Read | **Open.** It costs time. That work's fix is part of its new distribution |
| Bulk uploads stay at their smallest window during a slowdown with another cause | Read | Not a bug: it is the throttle's design, which a test requires |
| `verify` and `_forcemerge` wait at most an hour; an interrupted rebuild starts again; the defaults suit small nodes | Read | Not bugs: limits and speed |
| `bench --url` sends `SYNCSET_PASSWORD` to that URL; `consumer.py` retries a URL without a scheme | Read | Not bugs of the product: the user names that URL |
| Seeds 208019, 196182, 869523 and 746000; the audit's findings; a short read in the log's crash test | | Not bugs of the product: errors of checkers and tests |
| A new leader never reviews a shard without a primary (seed 45031) | No | Only that work's leader skips settled shards |
| A hung disk, or repeated pre-votes, cause or prevent elections without end; a busy leader hands over | No | They came with its handover and its yielding |
| Deletions by pattern skip abandoned runs, which keep files; a backup is deleted as abandoned | No | They came with hiding those runs |
| Faults of the standby, stripes, batched sends, resumed rebuilds, pacing, the new bulk window, forced collections, `verify`'s progress and `dev`'s memory budget | No | That code is not released |

## Saturated links

All four tests in that work's `tests/simulation/saturation_test.go` fail on `99148f8`, once the simulator has their `frameByteTime`. In three, a saturated node is called slow and 120 or more copies are removed. No write is lost.

Its fix was not ported whole, because it weakens three documented rules. A primary waits up to nine times `--failure-timeout` for a replica, a recovering copy can slow its shard's writes, and a busy node that is late is not called slow.
That work measured waits of 8.7 s with it. [A smaller fix](bugs/saturated-link-removes-copies.md) has the first and the third change.
