# Results of the leads of `99148f8`

Model-run tests of that release left leads: suspicions that were seen once, or only read. Later model-run tests tried them on `83201bd` or later commits, on real processes unless a row says otherwise.
"Not reproduced" describes those attempts, and proves no absence.

| Area | Lead | Result | Evidence |
|---|---|---|---|
| Replication | Early 500s before `timeout` (`isCompleteFor`) | Only read | A retry whose history is incomplete gets an unknown outcome at once, and nothing is applied twice. [Early 500s after a restart](bugs/unknown-outcome-after-restart.md) are fixed |
| Replication | `findLoggedWrites` scans the whole history per retry | Only read | It still does, which costs only time |
| Replication | A peer's 128 MiB send queue can overflow | Not tried | It needs over 32 saturated shards on one shaped link |
| Replication | `latestAttempts` grows with each gateway process | Only read | It still does, by tens of bytes per process until the node restarts. The entry fences late attempts |
| Replication | An idle shard stayed yellow | Not tried | The note names no trigger |
| Control plane | A leader with syncs of 900 ms stays the leader, unreported | Reproduced and [fixed](bugs/slow-leader-disk-delays-failover.md) | "No problems", and a failover of 3.7 s. With a slow follower it took 0.18 s |
| Control plane | Health was green 2 s after two of three nodes died | Reproduced, unchanged | 2.15 s, and 0.08 s for one node. It is the deliberate, bounded wait while most nodes are silent |
| Control plane | `handleWelcome` keeps `refusedSince` across an outage | Reproduced and [fixed](bugs/refusal-timeout-spans-outage.md) | A moved node exited |
| Control plane | The metadata limit does not count users | Reproduced and [fixed](bugs/users-exceed-snapshot-frame.md) | With a snapshot of 71 MiB, a replaced controller never joined |
| Control plane | Raft's errors are logged only at debug level | Only read | True, and deliberate |
| Control plane | Starved or congested clusters never recovered | Not tried | |
| Control plane | Two runs never got a writable index | Not tried | |
| Control plane | A controller in a crash loop delays every failover | Reproduced, unchanged | One run each, for a killed and a paused node: 0.20 and 1.18 s with a restart every 150 ms, 0.24 and 0.23 s with one every 500 ms, and 0.07 to 0.18 s without |
| Slow nodes | A rack loss beside a slow link stalled writes for 6 to 9 s | Not tried | The test machine's kernel has no `prio` qdisc |
| Slow nodes | A copy that cannot keep up is never added back | Only read | The guarantees state this [limit](contradictions.md) |
| Slow nodes | A new leader restarts the rebuild delay | Reproduced and [fixed](bugs/elections-postpone-rebuild.md) for a node that is down | A controller in a crash loop prevented every rebuild. A full node's copies now move without that delay. For a slow node, a new leader still restarts it, as the architecture says |
| Slow nodes | Healthy nodes were excluded | Not tried | It needs packet loss on every link |
| Storage | A lost segment goes unnoticed while a new copy's catalog entry waits | Reproduced and [fixed](bugs/lost-segment-of-new-copy.md) | Only in a unit test. A copy that was added in the last second is not covered |
| Storage | `verify` reads through the page cache | Only read | Not tried. Only the log uses direct I/O |
| Storage | Expiry is late while a shard cannot commit | Only read | It is now [deliberate](bugs/expiry-after-retention-removed.md): such a primary logs no expiry |
| Storage | A hung disk can block the event loop (`runCachedJobs`) | Only read | Not tried. The loop still executes reads itself while the cache is warm |
| Storage | A node without an intact catalog does not start | Only read | True, and [no repair is safe](contradictions.md). The runbook says to replace the disk |
| Power loss | `DeleteFile` truncates after an unsynced unlink; `StageTable` renames without a directory sync | Reproduced and [fixed](bugs/data-directory-parent-not-synced.md) | Only in unit tests. Later random cuts during restores and merges lost nothing, but their file system never ran the truncation |
| Power loss | Cuts during `recover-cluster` | Not reproduced | 83 cuts of all processes, each before a chosen file operation, and random cuts under load |
| Power loss | Cuts during finalization | Not reproduced | 48 such cuts, from `99148f8` and `4e7be89`, on a file system where syncing a file also saves its creation. In some, finalization had already ended |
| Power loss | Cuts during conversion | Not reproduced | 65 cuts on that file system, before every second one of a node's first 129 operations |
| Power loss | Cuts during membership changes and expiry | Not reproduced | Random cuts under load during drains, moves, additions and removals, and 12 minutes with a retention of 20 s |
| Power loss | Cuts on a full disk | Not tried | The test file system cannot return `ENOSPC` |
| Requests | A gzip body that is cut at a member boundary is accepted | Reproduced and [fixed](bugs/truncated-gzip-splits-group.md) | It stored half of an atomic group |
| Requests | `decodeObject` keeps a pooled body after a timeout | Not reproduced | About 670 requests with `timeout=100ms` under pauses, while 300 clients reused the buffers, stored no foreign bytes. The strings still share the body |
| Requests | A scroll id with size 0 divides by zero | Reproduced and [fixed](bugs/scroll-id-with-size-zero.md) | It needs an edited id with a new checksum |
| Requests | `sumNanoseconds` wraps | Only read | It is still an `int64`, which holds 292 years of summed latency |
| Requests | `sort=_id:desc,_doc` gets 400 | Reproduced and [fixed](bugs/sort-list-in-url-refused.md) | opensearch-js sends this form |
| Requests | A filter of exactly 4,096 bytes is refused | Reproduced and [fixed](bugs/filter-at-limit-refused.md) | |
| Requests | Two sources of 16 MiB from one shard are refused | Reproduced and [fixed](bugs/two-largest-sources-refused.md) | |
| Requests | Bodies of 16 to 64 KiB count as large | Reproduced and [fixed](bugs/medium-bodies-count-as-large.md) | |
| Access | `RepositoryPrepareRestore` may send administrators' hashes to a gateway | Not reproduced | Gateways without `admin:*` refused snapshot listings. No restore or raw query was sent; by reading, `handleQuery` refuses them |
| Access | A gateway can use another sender's request id | Reproduced and [fixed](bugs/gateway-falsifies-retry.md) | Only in unit tests, since it needs a modified gateway. Half of the fix needs `finalize-upgrade` |
| Access | Before finalization, a gateway's malformed request ends a primary or the leader | Only read | It needs a modified gateway. Validation is still skipped in cluster version 2 |
| Access | A paused node accepted a deleted user's write | Reproduced and [fixed](bugs/paused-node-serves-deleted-user.md) | Also on a gateway. A pause below 300 ms can still delay the change |
| Access | A peer can skip the handshake limiter through ALPN | Reproduced, unchanged | It is the design. Behind 100 stalled handshakes, one took 0.02 s instead of 1.17 s |
| Access | A failed handshake holds a permit | Reproduced, unchanged | A stalled one holds it for up to 200 ms on the transport port. On the HTTP port no case exceeded 0.06 s |
| Access | `admin:scans` gets 403 for `/scans/_forcemerge` | Reproduced, unchanged | The manual now says that it and `verify` need `admin:*` |
| Backups | A proxy's bare 404 counts as corruption | Reproduced and [fixed](bugs/bare-404-deletes-inherited-files.md) | It also deleted files of a running snapshot |
| Backups | Range reads do not check for 206 | Reproduced and [fixed](bugs/range-read-ignores-status.md) | |
| Backups | A policy can delete a snapshot that another cluster restores | Only read | Not tried. The manual says that a cluster orders only its own deletions and restores |
| Backups | A restore stays red on one node's small disk | Reproduced and [fixed](bugs/restore-waits-for-small-disk.md) | A shard of 81 MB and a disk of 48 MB stayed red, although two nodes had space |
| Backups | A misspelled read-only `base_path` registers | Reproduced and [fixed](bugs/misspelled-base-path-registers.md) | |
| Backups | A version 3 template restores into a version 2 cluster | Reproduced and [fixed](bugs/restored-template-needs-later-version.md) | |
| Backups | A run repeats when daylight saving time ends | Reproduced and [fixed](bugs/daylight-saving-skips-snapshot.md) | The repetition was not tried on processes; `TestComputeNextTime` covers it |
| Backups | A lost manifest may leave a snapshot `IN_PROGRESS` | Reproduced and [fixed](bugs/lost-manifest-stalls-snapshot.md) | |
| Backups | Deletion markers are never removed | Only read | True, and `checkLocation` depends on it |
| Operations | "Replace a disk" omits `undrain` | [Fixed in the manual](fixes-from-unreleased-work.md) | The procedure then passed under load with crashes |
| Operations | A removed node exits with 1, so systemd restarts it forever | Reproduced and [fixed](bugs/removed-node-restarts-forever.md) | No test runs systemd |
| Operations | A refused version 1 controller directory still changes | Reproduced and [fixed](bugs/refused-controller-directory-changes.md) | |
| Operations | A repeated `recover-cluster` advises emptying the recovered controllers | Reproduced and [fixed](bugs/repeated-recovery-advises-emptying.md) | |
| New | A few wrong clocks can apply `max_age` | Reproduced and [fixed](bugs/few-clocks-confirm-wrong-time.md) | Only in a unit test |
| New | A snapshot during a handoff records no history | Reproduced and [fixed](bugs/handoff-snapshot-has-no-history.md) | |
| New | `--allow-empty-primary` skips the check for a more recent copy | Reproduced and [fixed](bugs/empty-primary-ignores-later-copy.md) | Only in a unit test |
| New | A stale `log/*.damaged` file prevents saving a later damage | Only read | The stale file is [now removed](bugs/erasure-ignores-saved-log-records.md) |
| New | `salvage` writes no tombstones, so deletions that a promoted stale copy lacks are not repeated | Only read | Not tried |
| New | `recover-cluster` waits only 2 s for nodes that no saved state lists | Only read | Not tried |
| New | A node crashes before its first save, and moves | Reproduced and [fixed](bugs/moved-before-first-save.md) | Without replicas, and with `min_in_sync_copies: 3` |
| New | Two runs of `accept-data-loss` around a refetch leave stale rows in the example consumer | Not reproduced so, but with two restores, and [fixed](bugs/two-restores-leave-refetched-rows.md) | The second run cannot promote a copy that the first has excluded |
| New | `import` dereferences nil on a certificate error | Reproduced and [fixed](bugs/import-panics-on-certificate-error.md) | Only in a test with two HTTP servers |
| New | `finalize-upgrade` misses an old gateway that is cut off across a leader change | Reproduced and [fixed](bugs/finalize-misses-gateway-after-leader-change.md) | A gateway without any connection still counts as stopped |
| New | Barrier ids overflow after `recover-cluster` | Only read | They keep the incarnation's low 32 bits, and never fall within a process. A false confirmation needs two processes of one node whose incarnations are equal modulo 2^32, and a barrier of the first that the leader answers after the second has registered. No other id shifts an incarnation; the voter status shifts a Raft term |
| New | Concurrent starts under S3 faults leave two snapshots with one name | Reproduced; the refused restore is [fixed](bugs/abandoned-start-hides-snapshot.md) | The abandoned record is still listed |
| New | After `_verify` under a missing mount, the listing is an empty 200 | Reproduced and [fixed](bugs/missing-mount-lists-no-snapshots.md) | `status` showed the problem in this run. It can lag until the next snapshot or hourly listing |
| New | A snapshot request that gets 500 keeps its name, and a retry gets 400 | Reproduced, not changed | A 500 is an unknown outcome, and the snapshot never becomes `SUCCESS`. Delete it, or use another name |
| New | `_count` of a restoring index returns 0 | Reproduced only on `4e7be89` | 3 of 615 responses there; none of 609 on `99148f8`, and none of 609 on the current code. No mixed cluster was tried |
| New | A failover takes about 30 s with three faulty controllers | Reproduced, not fixed | The nodes lost the leader, one follower had syncs of 600 ms, and the other crashed with a node within 0.5 s of taking over. Writes resumed after 34 s in both timed runs, and after 9 s if it crashed 5 s later. The cut-off controller needed 20 to 24 s and four or five terms for the slow one's vote, and then handed over to it. Apparently each request costs the voter 3.6 s and queues behind the earlier ones, while the election timeout only doubles. `status` names the slow disk. A longer timeout would delay other failovers, so none was tried |
| New | Writes stop for 10 s when a node is cut off during 2% packet loss | Not reproduced | 12 runs with three nodes, eight writers and 16 s of loss before the partition. A node was called slow in 11. The slowest write took 0.2 to 3.2 s, including retries |
| New | `remove-node` fails if the first URL is that node | Reproduced and [fixed](bugs/remove-node-tries-one-url.md) | |
| New | A resumed node logs "exceeds its grants []" | Reproduced in a unit test and [fixed](bugs/closed-gateway-connection-loses-grants.md) | 12 pauses of real nodes did not repeat it |
| New | `_forcemerge` times out after a rebuild was dropped | Reproduced, unchanged | A dropped replacement pins its primary's log for 30 s (`catchUpPinDuration`), and the erasure waits for pins. With `timeout=10s`, two requests reported failures and the third succeeded, 30 s after the drop. Without `timeout`, the first succeeded at that time. The wait is bounded and the answers are true, so it is no bug. The trigger was a lowered replica count, not a full disk |
| New | A stalled upload pins expired tables | Only read | Each attempt holds the copy's tables until it returns, and a snapshot fails after 30 min without progress. A slow upload holds them longer. Not tried on a full disk |
| New | After a client's partition, TCP retransmitted an abandoned create over 10 s later | Seen once, unchanged | A node cannot tell it from a new request. The write's outcome was unknown to its client |
| New | The documented JavaScript settings took 2 s instead of 1 s to leave a paused TLS node | Seen, no time | |
| New | A node twice failed to start on a full disk after power cuts | Seen before [a fix](bugs/repeated-starts-exhaust-reserve.md) | It is probably that bug, which was not confirmed |
| New | A removed node exits with 1 instead of 78 under a leader of `99148f8` | Seen, no time | |
| New | Without a leader, `status` counts a controller with two addresses twice | Seen, no time | |
| New | Renewal leaves a workstation's certificate to expire; `99148f8` may misread a snapshot's omitted indices; the expiry barrier's clock excludes pauses | Only read | |

The rows "New" are leads that those later tests added.
