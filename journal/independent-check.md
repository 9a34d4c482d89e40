# Independent check

The product's checkers were written with the product, so they can share its wrong assumptions. `tests/audit` was written from
the promises P1 to P8, the README and `docs/` alone, by an author who had written none of the product and read none of its checkers. It uses
the HTTP API and `cluster.json`. This review is model-labelled. The same author then made the fixes below, and nobody else has reviewed them.

## Method

48 closed-loop clients send skewed single, `_bulk` and `_mget` requests and history searches to random nodes, with timeouts from
100 ms to 5 s. Every write has a unique value, so each returned document names its write. The keys change every 2,000 operations, and a
tenth of the requests use older ones. At the end every key is read back.

The cluster has 6 nodes and 5 controllers, and retains 1 MiB of log, so that recovery needs snapshots. Faults overlap, and hit
a node, a rack, the leader, a random set or everything: kills, interrupted graceful stops, pauses, and partitions (two-way, one-way,
partial, from the controllers only). Clients reach every node throughout. Old and empty disks come one at a time, with other
faults while they catch up.

| Run | Commit | Load | Faults | Operations | Violations |
|---|---|---|---|---|---|
| Seed 1 | `4890ca2` | 127 s | 77 | 112,853 | 0 |
| Seeds 2 and 3, starved of CPU | `c2d5d8e` | 288 s, 286 s | 74, 80 | 132,806, 135,441 | 0, but **not green within 90 s** |
| Seeds 2 and 3 | `5b17eed` | 361 s, 369 s | 201, 221 | 233,183, 253,159 | 0 |
| Seed 4 | `bb91828` | 362 s | 229 | 256,111 | 0 |
| Seed 1, reads without confirmation (a mutation) | `5b17eed` | 123 s | 88 | 93,366 | 23 keys, as expected |

The two starved runs stopped recovering within the same three seconds, in separate network namespaces. They were pinned at nice 10 to four
cores that also ran a stress test at nice -5, on a shared disk, with a load average of 200. Nodes kept being reported as down or
stalled, and one cluster had no leader for over a minute. We attribute that to the machine, but did not prove it. The same seeds and limits
passed without the pinning.

## Promises

The counts are sums over the three full runs (seeds 2 to 4). They had 241,461 acknowledged writes, 15,016 refused and 13,599 unknown.
"By hand" means single requests to a healthy cluster.

| Promise | Check | Result |
|---|---|---|
| P1: acknowledged writes stay readable | A final read of each written key is part of its history | 96,901 keys hold; finding 1 |
| P2: copies agree on unknown writes | Once read, a write never vanishes; `verify` at the end | Holds |
| P3: keys are linearizable, with conflicts and 404s | Search against a sequential model of index, create, update, delete and compare-and-set | 133,861 keys hold |
| P4: a deposed primary acknowledges nothing; P6: old and empty disks catch up | Only through P1 and P3, under these faults | Holds |
| P5: healthy shards serve without a majority | Each node answers reads and writes, and no request fails after waiting 0.9 s | 38,854 cases hold |
| P2, P5: no acknowledgement while a removal cannot commit | A rack with a member of each shard stops after the majority | 1,037 writes hold |
| P7: at least `min_in_sync_copies` | `_shards.successful` is at least 2. **The fsync itself needs power loss, which these runs lack** | Holds; finding 3 |
| P8: at most once | Versions count applications; a value has one id and position, also with generated ids | 356,078 comparisons hold |
| P8: 429 and 503 mean "not applied" | Refused writes are absent from the model, and their values from all reads | 358,666 documents hold |
| Three outcomes, per `_bulk` item too; never 502 or 504 | Status and error type of each result | 741,774 results hold |
| A 409 to a create means durable | The conflict is a read in the model | Holds |
| A key's `_bulk` items apply in order | Their `_seq_no` | 3,161 pairs hold; finding 5 |
| External versions, also against tombstones | In the model. The purge after `--tombstone-retention` is not checked | Holds; finding 4 |
| `_seq_no` and `_primary_term` rise | Each key's applied writes | 147,986 pairs hold |
| Documents are returned byte for byte | Checksum of a source that any re-encoding would change | 332,205 hold; finding 6 |
| Identity is (routing, id) | All parcels use the same scan ids | Holds; finding 6 |
| Histories are current, whole, sorted and exactly counted | A history is a read of each of the parcel's keys, and a prefix of each shard's log | 45,507 hold; finding 2 |
| A deleted index stays deleted, and a recreated one is empty | Deletion resets the key in the model | 269 names hold; finding 1 |
| Restarted controllers forget no entry or vote | Only through the above, with old and empty controller disks | Holds |
| Any UTF-8 id, size limits, paging, export, update merging, a 400 for what is unsupported | About 100 requests by hand | Hold, but for findings 4 to 6 |

Not checked: power loss and clock jumps (run `record` beside them), corruption, full disks, and operator commands.

## Findings

The random runs found no wrong answer. Findings 1 to 6 came from reading the documents and asking what they leave open.
Findings 1 to 3 were at first only documented, as below. They were later fixed: [deletion](index-deletion.md), [patterns](index-list-freshness.md)
and [the minimum](raised-minimum.md).

1. **An acknowledged write was lost after an index deletion.** Cut all three members of a shard off from the controllers only. Delete
   the index and create it again: both were acknowledged, while the old shard still served reads and answered 201. By P5 it must
   keep serving, so the deletion's answer was what was wrong. It now waits until one member of each shard has the new state, which stops
   the primary, and otherwise has `"acknowledged": false`. Refusing the deletion instead would make an index with lost nodes undeletable.
   A member that was removed just before the deletion committed could still confirm for the others, until
   [a later review](tests/review-of-test-changes.md). Test: `TestIndexDeletionIsAcknowledgedOnlyOnceItsShardsStopServing`. The workload now stops using a name after a deletion
   that is not acknowledged, as `docs/api.md` requires.
2. **A history can omit a new index.** Under the same partition, `scans-*` returned one of two acknowledged scans. To exclude that, each search would
   need the control plane, against P5. The journal knew of the window; the manual did not. Now it does.
3. **P7 was overstated.** After `number_of_replicas` went from 0 to 2, the index showed `min_in_sync_copies` 2 and then 3, and
   writes were acknowledged by one copy. A shard's minimum rises as copies join, by design. The documents are corrected.
4. **`_version` overflowed.** An internal write after external version 2^63-1 returned 2^63, which clients cannot decode. It now
   saturates. A 409 would be wrong for a create over a tombstone. Test: `TestEvaluate`.
5. **A `_bulk` delete was dropped silently.** After an empty document line, the next `delete` action was stored as the document, with
   `"errors": false`. That request now gets a 400. Test: `TestBulkDoesNotStoreAnActionAsAnEmptyDocument`.
6. Two omissions in `docs/api.md`: a document's byte-order mark is removed, and no routing is the same as routing by the id.
7. A run without corruption logged "copy is damaged". The engine's drop of a copy can be durable before the log's, so a crash leaves a
   log remainder. Deleting an index and killing the idle node reproduced it. Only the message was wrong, and it is changed (checked by hand).

## The checker

Porcupine came first. It checked a run without faults in 0.7 s, but had not finished the first run with faults (1,893 unknown writes) after
40 s and 1.7 GB. Our own search checks that record in 1.6 s, by three rules: order a legal read at once, never pass a version that some answer
still reports, and try only one of several equivalent unknown writes. It agrees with Porcupine on 20,000 random histories, 12,318 of them
legal. Reaching its state limit counts as a violation. Each of 26 altered records fails the expected check. A record takes about 25 bytes
per operation.

## Second check

Model-labelled, by a model that wrote none of the product and fixed nothing in it.

### Gaps that were closed

| Promise or path | Addition |
|---|---|
| P5 during handoffs and moves, which only [seed 191](final-checks.md) had hit | The majority stops 0 to 256 ms after a drain or an undrain, and no shard of the four permanent indices is exempt. `--drain-only` (now `--scenarios drain-majority-loss`) repeats only this |
| Safety of handoffs | Kills, pauses and partitions at the same moments |
| P5 for patterns whose indices are created and deleted | Their histories must be served, unless a creation failed around the loss of the majority |
| P7 with a raised minimum | After `min_in_sync_copies` 3 is acknowledged, each acknowledged write must report 3 copies |
| Paced bulk requests | They need 17 writes, and the audit sent at most 11. It now sends up to 48 |

The first two runs with drains ended with "not healthy" after one round, through a bug in the audit: it waited for the notice "Node is drained" to disappear.
That round had 56 violations of P5 on `d048d6e`, and none on `4c3be5a`. The table has every other run, except for the package's 10-second test and a
25-second local rehearsal of the VM runs, which passed.

| Commit | Runs | Operations | Violations |
|---|---|---|---|
| `d048d6e` | `--drain-only`, seed 1, 14 losses of the majority | 69,914 | **239 of P5**, as expected |
| `4c3be5a` | The same, 42 losses | 206,135 | 0 |
| `4c3be5a` | Seeds 2 and 4, about 3 minutes each | 453,283 | 0 |
| `4c3be5a`, mutated so that a flush invalidates no cached row | Seed 1, 1 minute | 77,688 | **251**, as expected |
| `fe02d5d` with the race detector | Seed 3, 3 minutes | 85,221 | 0, and no race |
| `835b207` | Seeds 191 to 195, 4 or 5 minutes each | 1,822,241 | 0 |
| `81f99a0` | Seeds 191 and 196 to 199, 4 or 5 minutes each | 1,806,830 | 0 |
| `4396021` | Seeds 191, 200 and 201, 3 minutes each | 1,048,306 | 0 |
| `835b207`, `81f99a0` | Seed 191 with the audit before these additions, which change its schedule; 3 minutes | 349,958; 359,068 | 0 |
| `835b207`, `81f99a0` | `--drain-only`, seed 191, 40 losses each | 249,942; 250,427 | 0 |
| `835b207` | VMs, 405 s, 270,352 acknowledged writes | 708,049 | 0 |
| `81f99a0` | VMs with one core each, 175 s, 116,772 acknowledged writes | 306,548 | 0 |

The VM runs had 6 nodes and 5 controllers with TLS. Both had power losses that drop unsynced data (one node, all three members of four shards, everything), kills, pauses,
partitions (two-way, one-way, from the controller majority), clock jumps of +3 and -1 hours, and an old and an empty disk for a node and for a controller. Old disks also
came with a restart of everything. `syncset verify` found equal copies. `record` knows no fault times, so P5 was counted separately: from 0.5 s into each of four intervals
without a majority, all 47,021 operations on the permanent indices were answered.

The second VM run also cut two nodes off from two others, and paused each remaining node, a possible relay, for 2 s. Then 108 of 18,587 operations failed, 18 of them after waiting
at least 0.9 s. The third check explains them.

### Reading

No wrong answer was found in the row cache, the reads on the event loop, the compact deltas, the controller connections, the request rounds, the throttled log replay,
`e26905e` or `6c38869`. The row cache depends on two orderings: a flush removes its rows before its frozen buffer is released, and a reader with an older version can neither get nor add a row.

The mutation showed that a snapshot which its target keeps refusing was retried 100 times a second; `835b207` adds a backoff. `syncset status` listed no problem meanwhile, because
the shard had all its copies and only a move was stuck.

Still not checked from outside: corruption, full disks, the tombstone purge, sustained overload, and operator commands other than a drain.

## Third check

Model-labelled, by a model that wrote none of the product and fixed nothing in it.

### Gaps that were closed

| Promise or path | Addition (scenario) |
|---|---|
| Everything, during a pause | Closed-loop clients all ended up waiting on the paused node: the other five got about 400 operations in 5 s. Clients now avoid it, and they get about 5,000 |
| P2: copies agree | `verify` after every scenario. A later rebuild could hide a difference from the final one |
| P3 for no-op updates, `ids` searches and paged histories | Each is a read in the model |
| P6 for controllers; P8 for their requests | A template's version is a register in the control plane |
| Exports are complete and exact; `_count` is exact | The final export is a read of every key, and shows keys that nobody wrote |
| A 429 means "not applied", and has `Retry-After` | 600 unpaced clients and a rack that barely runs (`overload`) |
| P8 for a partly logged batch | `_bulk` updates of 1 MiB documents under faults (`large-updates`). One ordinary document in 499 now has up to 128 KiB |
| Corruption and failed writes cause no wrong answer | Bit flips in logs and tables (`corruption`); a file size limit on nodes and controllers (`write-errors`). `prlimit` was refused for processes with another group id, so the latter runs only without `--partitions` |
| Failover is automatic; a bad link is relayed | From 3 s after the fault, every healthy node must serve (`outage`, `bad-links`) |
| Lost messages; operator commands | 20% packet loss and connection resets; `replica-count`, `controller-replacement` |

Two promises were checked by throwaway scripts. With `--tombstone-retention 5s` and node kills, 286 tombstones were purged after 5.1 to 17.5 s,
none early, with equal copies (`c29b34c`). A rolling upgrade from `9bfc4e0` to `57582d2` and back, with TLS, had 213,728 operations and no violation.
Wire version 3 later excluded that. An upgrade by killing all processes, from `9bfc4e0` to `f03ae2e`, had 106,763 and none.

### Findings

No run returned a wrong answer.

1. **Snapshots were not relayed.** A copy whose primary was across a bad link stayed recovering for as long as the link was down, and `status` listed no problem.
   It failed `bad-links` with seeds 302, 306 and 307, and with seed 309, which mixed old and new binaries. Seeds 302 and 306 pass unchanged on `f420a28`.
2. **The slow-disk hold used the wall clock,** so a backward step prolonged an eviction by its size. Found by reading; fixed in `57582d2`.
3. **`verify` passed over corrupt table files.** Seed 316 on `f03ae2e` flipped bits in a running node, and `verify` missed at least four damaged copies, because their blocks
   were cached. Nine seconds later, during a rack outage, a snapshot reached a bad block just as the shard's only other member was killed. The shard then waited for an operator, as
   `docs/guarantees.md` says, and **the run failed** without its read-back. After `accept-data-loss` on the intact member, all keys of that index were linearizable.
   We first changed the scenario to end with an empty disk (`a7532b3`). A model-labelled review found that looser, since it removed an overlap of faults. It is reverted, and
   [`verify` now validates the files](verify.md).
4. **One flipped bit crashed a node at every start.** With the original scenario on `da1e89d`, seed 316 changed a table footer's version from 4 to 5. That footer has no checksum,
   and Pebble panics on the missing key schema. `f03ae2e` panics on the same directory. The other nodes served the complete read-back.
   `41a4dbf` checks the version when it opens a table; with it that directory starts, becomes green and passes `verify`.
5. The second check's 108 failures with two bad links were no defect. In its record, 90 requests expired at their own timeout of 100 or 400 ms, and the 18 slow ones
   had been sent to the paused node itself.
6. The first run with exports reported 35 violations through a bug in the checker, which did not trace upserted documents to their writes.

### Runs

| Commit | Runs | Operations | Violations |
|---|---|---|---|
| `9bfc4e0` | Seed 301 before the additions, seeds 304 and 305 with them | 884,413 | 0 |
| `63390d2` to `3d81326` | Seeds 308, 310 to 313 and 315, with different scenarios, 4 or 5 minutes each | 2,602,634 | 0 |
| `78bb30c` with the race detector | Seed 314, 4 minutes | 84,363 | 0, and no race |
| `f03ae2e` | Seed 316 | 196,146 | **Failed**: finding 3 |
| `f03ae2e`, with `a7532b3` | Seed 316; seed 317 with only `corruption` and `outage` | 460,869; 381,737 | 0 |
| `53c458b` | Seed 318 | 443,700 | 0 |
| `da1e89d` | Seeds 321 to 323, all scenarios with partitions, 5 minutes each, still with `a7532b3` | 412,479; 438,958; 443,656 | 0 |
| `da1e89d` | Seed 325: `write-errors`, `overload`, `large-updates` and `old-disk` | 580,611 | 0 |
| `da1e89d`, original scenario | Seed 324: `corruption` (17 times) and `outage` | 381,743 | 0 |
| `da1e89d`, original scenario | Seed 316 | 124,567 | 0, but **failed**: finding 4 |
| `da1e89d` | VMs, 390 s, 223,988 acknowledged writes | 659,136 | 0 |
| `da1e89d`, mutated so that the log does not sync | VMs, one power loss of everything | 15,328 | **Failed**, as expected: 24 shards had only damaged copies |
| `41a4dbf`, original scenario | Seeds 316, 326 and 327, all scenarios with partitions, 5 minutes each | 450,656; 402,929; 456,801 | 0 |
| `41a4dbf` | VMs, 390 s, 222,440 acknowledged writes. Same faults, workload and seed as on `da1e89d`; the mutated build was not repeated | 656,247 | 0 |

Both 390 s VM runs had 6 nodes and 5 controllers with TLS, each on its own one-core machine. The faults of each run were 12 power losses (6 of everything), 23 clock steps between -4 and +2 days,
4 partitions, 4 pauses, a kill, a graceful stop, and a period of loss, duplication and reordering. Nodes and controllers each got 3 old disks and an empty one. Twice, an old disk returned from a total power loss
5 s before another rack, so its shards depended on one copy's fsync. Within two intervals without a majority, P5 held in 11,657 cases on `da1e89d` and 11,545 on `41a4dbf`. No process exited by itself.

Still not checked by the audit: a full, slow or hung disk, `remove-node`, authorization, and import.

### Changes to fault tests from `9bfc4e0` to `41a4dbf`

From reading. `tests/faults`, `spec`, `core/invariant` and the simulator's scripts are unchanged.

| Change | Verdict |
|---|---|
| Admission's model tests (`391aa2b`) | **Looser,** with the redesign. The 100 ms bound now excludes the admission queue, and the bound from arrival, added after this review, is 333 ms. Arrivals are limited to 3,000 connections, recovery gets 1 s instead of 200 ms, and goodput needs 90% instead of 98%, since refusals now cost time |
| The Go client's node failure (`c0e2f06`) | **Looser, and justified.** Items are resent once after either of two connection errors that a killed server cannot prevent. All 4,000 documents must still be stored |
| Simulator (`4229db0`, `c176d51`) | As strict. No check changed. Seeds with 4 or 5 nodes now split batches, so an old seed can give another schedule |
| Mutations | Stricter: three follow moved code, and two are new |
| `node/links_test.go` | As strict. Relaying starts earlier and needs a probe, and the direct path needs 8 pongs, by design. The removed cases have counterparts in `core/relay` |
| The controller's lost entries | Stricter: the test moved, and three cases are new |
| Log and recovery tests | As strict. Only assertions on deleted functions are gone |
| The status test (`90eff6e`) | As strict for the new rule: a healthy move is an activity, and a stalled or failing one a problem |
| `crypto/sha256` allowed in the core | As strict: it has no I/O, clock or randomness |
| Chaos, scenarios, `bench`, `tests/load`, the runbook rehearsal | As strict: moved or renamed code, and added figures |
| `TestReplicationPeersIncludeRecoveringCopies` (`57582d2`) | Deleted with its function. The replacement is tested in `core/replication/status_test.go` |

## Fourth check

Model-labelled, by a model that wrote none of the features. It then made the two fixes below.

The cluster now has TLS, users and two gateways, which get a quarter of the requests and all kinds of fault but disk faults.

### New promises

| Promise | Check |
|---|---|
| No response shows a part of an atomic group | A group has two new scans around one to three states with external versions. If a history, an `_mget`, a feed page or a restored index has one item, it must have every other that it covers, at that version or a higher one. No group is partly refused |
| Nothing expires early; nothing expired, replaced or deleted returns | One index has a retention of 10 s. Its model has one more operation per value, the expiry, which may happen from 10 s after the write was sent, or never |
| Documents do expire; counts stay exact; copies agree | The final reads wait for overdue keys to be absent. `_count` equals the export, and `verify` runs after each scenario. Two other indices have a long retention, so that writes replace documents of closed partitions |
| Gateways keep P1 to P8 | All checks apply to their requests |
| The feed has only committed changes, each key's in order and at most once | Four consumers change the node and the page size with each page, and sometimes pause for up to 20 s. Each change is traced to its write |
| `caught_up` means every acknowledged write; a 410 has a cause | Checked at each such page. At the end, the documents of each consumer, and of a new one, are a read of every key |
| A scroll returns each lasting document once | It is a read of every key, without duplicates |
| A snapshot has every earlier acknowledged write, and a failover only delays it (`backup`) | The restored index is a read of every key during the snapshot. Faults hit both steps, and the previous snapshot is deleted before the restore |
| `_forcemerge` changes no answer, and erases (`forcemerge`) | It runs under faults. After the load and `"failed":0`, no file of a node with a copy has a deleted document's text, which was found before. Compressed text would be missed |
| `recover-cluster` loses no write, index, template or user (`recover-cluster`) | All checks continue through the loss of all controller disks |
| The role `create` | Half of the groups come from a scanner. Its gets, searches, updates, deletes and overwrites must get 403 and have no effect |
| The upgrade from `c95852f` (`--upgrade-from`) | Each process is upgraded, three are rolled back and upgraded again, and the upgrade is finalized, with faults in between. The new features start then |

Each of 21 new altered records fails the expected check. A server with three mutations (no groups in the log, expiry at 8 s, and
`caught_up` two entries early) had 2, 31 and 45 violations of those three checks in 43,348 operations.

Not checked: the upper bound of lateness for expiry, the ages of restored documents, S3, sliced scrolls, password rotation, and, in these runs, power loss and clock jumps.

### Findings

No run lost a write or returned a wrong document.

1. **The control plane hung for good after `recover-cluster`** (seed 502). An index had been created but not placed, and the leader enumerated
   the shard ids from that index to the newest one, across the recovery's gap of 2^51. The next leader did the same. Shards kept serving, but no copy
   was added and nothing expired. The leader now iterates over existing shards. Test: `TestIndexFromBeforeRecoveryIsPlacedAfterIt`.
2. **`_forcemerge` answered `"failed":0` while a table still had the deleted document** (seed 501). A restarted node had replayed a `verify` entry, whose
   view keeps the old files for a minute. The merge now discards such views and waits for all others. Test: `TestForceMergeDeletesFilesThatAnUnrequestedChecksumKeeps`.
3. `_forcemerge` can fail for as long as copies keep moving. Erasing a log waits for 30 s after each catch-up, every further request moves the target of those that
   wait, and five configuration changes end a shard's attempts. It reports that truthfully, and is not changed. The audit erases after the load.
4. `recover-cluster` asks for `--accept-data-loss` if a node had not yet created its copy of an index that was a few milliseconds old. That is as documented.
   The audit consents only for its short-lived indices.
5. A feed page with a group of twelve 1 MiB documents got 413 on a node with a budget of 128 MiB. That is the documented limit for one request.

### Changes to the audit

| Change | Reason |
|---|---|
| The wait for health uses `_cluster/health`, and ignores the status's recent failures and, while links are blocked, its unanswered nodes | The status now reports both. The first delayed each scenario, and the second failed `bad-links` with seed 501 |
| In `go test`, P5 is a condition: without a majority, every node and gateway must write to and read from every shard, on a cluster with `--failure-timeout 1m` | The limit of 0.9 s, and a promotion for a slow node just before the fault, depend on the machine's load. Long runs keep the limit |
| Versions in the expiring index need not rise | Two runs had one false violation each: a key expired, and an unanswered delete gave it version 1 again. The model still checks each version |

### Runs

All ran on one machine with a load average of 120 to 240 on 32 cores. "Faults" counts injected faults and operator actions.

| Commit | Run | Operations | Faults | Result |
|---|---|---|---|---|
| `164532b` | Seed 501, partitions | 264,106 | 75 | **Failed** in `bad-links` through the audit's wait; finding 5 |
| `20beea6` | Seed 502, partitions | 154,024 | 2 | **Failed** without its read-back: finding 1 |
| `20beea6` | Seed 503, mostly backups, recovery and disk faults | 261,773 | 139 | 0 violations |
| `20beea6` | Seeds 501 to 504, 25 recoveries | 54,441 | 50 | 0 |
| `011e20e` with fix 1 | Seed 502, partitions | 259,175 | 100 | 0, after the checker's correction |
| `011e20e` with fix 1 | Seed 501, partitions | 264,977 | 97 | **1**: finding 2 |
| `011e20e` with fix 1 | Seed 504, upgrade, partitions | 156,113 | 95 | 0 |
| Just before `26fb8d8`, with both fixes | Seed 501 with partitions; seed 505 | 265,717; 257,631 | 100; 128 | 0 |
| `26cfabd` | Seed 506, partitions, mostly the new scenarios; seed 507, upgrade | 316,809; 265,007 | 129; 167 | 0 |
| `336f4f7` | Seed 508, partitions; seed 509, upgrade | 286,750; 284,149 | 100; 169 | 0 |
| `48c2397`, after the last fixes | Seed 510, partitions; seed 511, upgrade; 4 minutes each | 225,304; 210,800 | 91; 138 | 0 |

### Review of `5cfb2f7`

That change to `TestLeaderChangesNeedNoNewConnection` was **looser**: it allowed a reconnection for every session that ended with another error than the
controller's notice. A node that drops its connection after each session passed it 5 times of 5, and failed the earlier test each time. Counting every logged
end of a session fails that mutation 5 times of 5, and passed 60 runs without it.

## Fifth check

Model-labelled, by a model that wrote none of the product. It changed no product code, and nobody else has reviewed its changes to the audit.
All earlier checks still run, and cover P1 to P8.

### New promises

| Promise | Check |
|---|---|
| A read during a restore gets 503 or all data | From before the restore request, every node and gateway gets counts, searches, histories and gets. Each answer must equal the finally restored index |
| `atomic=true` refuses the whole request | One group in ten has an invalid document or a forbidden delete. It must get 400 or 403, and no item may have an effect |
| `version_time_unit`; `version_type=force` | A version two hours ahead must get 400 and have no effect. Forced writes and deletes are in the model of each key |
| Deletion protection | Right after its acknowledgement, a deletion and a new retention go to random nodes and must get 400. The document is read afterwards |
| A deleted user is refused from the next request on (`revocation`) | The user is deleted while a node is down, and at once uses every node and gateway. One request in 50 is then from that user, through all later faults |
| Erasure covers all nodes (`forcemerge`) | After `"failed":0`, no file of any node has the text, also if a node was down during the request |
| A scheduled snapshot has every earlier acknowledged write (`schedule`) | A policy runs every second during faults, and no run may fail. The last but one is restored, and is a read of every key from its `start_time_in_millis` on |
| `start=now` | Short-lived consumers must get no write that was acknowledged before their first request, and every write that was sent after its answer |
| A cursor is valid for any part of its range | Consumers split their ranges at random, down to single shards. All checks of the feed apply to the union |
| A 410 has its true cause, and `resume_cursor` misses nothing | `expired` needs the short retention, and a deleted index's cursor must get `recreated`. Three consumers in four resume. After each restore, a consumer of the original follows the instructions of `restored`, and must then equal the restored index |
| Taking a slow node's copies out of the in-sync sets keeps every promise (`slow-node`) | A node runs for a ninth of the time, in pauses of 20 to 100 ms. After the verdict, others are killed, paused or partitioned, or return with an old or empty disk |

Each of 16 new altered records fails the expected check. On `4e7be89`, with the features that it refuses left out, the check of restores had 12 violations in 893 reads, and that of
refusals 206 in 440 requests. The first version of the restore check found nothing there, because its reads began after the restore's response, when the shards were already placed.
The revocation and the erasure with a node down did not fail on `4e7be89` in these short runs, so their sensitivity is shown only by altered records.

Not checked: a true `purged`, which needs a short `--tombstone-retention`; a policy's `max_age` and overdue backups; the restore of users; restricted gateway grants; S3;
power loss and clock jumps. The kernel had no `netem`, so only `syncset chaos` delayed a slow node's messages.

### Findings

No run lost a write or returned a wrong document.

1. **A 410 said `purged` although documents had only expired** (seed 611), during a rollback. A primary of `4e7be89` does not report which it was, so the node assumes the worse.
   That is safe, but was not documented. It is now, and the checker accepts it on the expiring index before `finalize-upgrade` only.
2. Seed 603 reported a falling version, through a bug in the new checker. The feed shows a forced delete with an unknown outcome between the two writes, and the key is linearizable.
   A version may now fall, but only to that of such a write on the same key.

Both records pass the corrected checker; neither run was repeated.

### Runs

All ran on 8 cores of one machine, mostly two at a time, with a load average of 35 to 150 on its 32 cores. All but seed 613 had `--partitions`.
"Faults" counts injected faults and operator actions.

| Commit | Run | Operations | Faults | Violations |
|---|---|---|---|---|
| `f349f20` | Seed 601, 5 minutes, before the additions | 433,594 | 101 | 0 |
| `f349f20` | Seed 602, 80 s, mostly the new scenarios | 105,610 | 30 | 0 |
| `73e580c` | Seed 603, 5 minutes, all scenarios | 416,178 | 82 | **1**: finding 2 |
| `73e580c` | Seed 604, 4 minutes, mostly the new scenarios | 217,696 | 80 | 0 |
| `d319fb8`, with the background scheduler | Seed 606, 5 minutes, all scenarios | 434,871 | 104 | 0 |
| `368dae5`, with slow nodes | Seed 608, 4 minutes, slow nodes, overload, outages and drains; seed 609, 5 minutes, all scenarios | 368,465; 430,153 | 69; 104 | 0 |
| `7962ee9` | Seed 610, 4 minutes, 13 slow nodes with 13 verdicts | 319,657 | 66 | 0 |
| `7962ee9` | Seed 611, 6 minutes, upgrade from `4e7be89` | 218,449 | 185 | **1**: finding 1 |
| `d7af2be` | Seed 613, 4 minutes, the new scenarios, write errors and large updates | 328,317 | 62 | 0 |
| `efde6b2` | Seed 614, 210 s, the new scenarios, disks and overlapping faults | 314,126 | 71 | 0 |
| `82fa192` | Seed 615, the command below; seed 616, 210 s, slow nodes, overload, drains and bad links | 266,486; 307,769 | 68; 57 | 0 |
| `d319fb8`; `d7af2be` | `syncset chaos --gateways 2`, seeds 607 and 612, 4 minutes each | 357,665; 404,107 reads and acknowledged writes | 108; 80 | 0 |

This runs each of its scenarios at least once, in a little over four minutes:

```sh
go run ./tests/audit run --partitions --duration 200s --operations 250000 --seed 615 --output /tmp/audit.jsonl.gz \
  --scenarios slow-node,backup,schedule,revocation,forcemerge,recover-cluster,old-disk,empty-disk,majority-loss,outage,corruption
```

A second model, which did not write them, read both changes to the checker (`165e77b`, `68e4c5c`) and found them justified. The first accepts `purged` only on
the expiring index before the finalization, and the second only the version of an unanswered forced write to the same key. The upgrade's audit, which had failed once
in five runs before the first change without a saved record, then passed four runs of four.

## Sixth check

Model-labelled, by a model that wrote none of the product and changed none of it. Nobody else has reviewed its changes to the audit.

### One package for `chaos` and the audit

The two had separate generators, records and checkers for the same promises. `ae0ae8a5` moved the audit's to `internal/tools/audit` and deleted the others, with 1,504 lines added and 2,618 removed.
The audit's checker stayed because it also covers histories, exports, the order of items and expiry. Each program keeps its own faults.

| What only `chaos` had | Now |
|---|---|
| More requests for a shard whose primary has a fault | `AddShardLoad`. The caller computes the shard, so the package needs no routing code. Only `chaos` calls it |
| Updates without an upsert, repeated groups, groups that delete a pair, and an `_mget` of a group in flight | In the shared workload |
| `result`, `found` and `_id` agree with the status; the bytes of an updated document; a repeated hit | In the shared checks, with altered responses and records as tests |
| A consumer that is killed while it writes its file | One request in 20 is sent twice with the same cursor, which lacked the time until the restart. [It was later restored](tests/repro-scripts.md#the-checks-that-the-shared-package-had-lost) |
| A snapshot every second, with deletions | `RunSnapshotSeries`, also as the scenario `snapshot-series` |
| Porcupine's search and its `KEY.html` | Deleted. A test still compares the remaining search with Porcupine |
| The `lifecycle` load of `syncset bench` | Still only in `chaos`, because that package imports the server's document code |

The cost: on four busy cores, `TestShortChaosRun` took 36 to 65 s. `chaos` then began to stop its load before the final restores, and one later run took 43 s.
With seed 5, the old `chaos` injected 8 faults in about 35 s, and the new one 7 in 41 s.

### The promises

| Promise | Check | Faults |
|---|---|---|
| The brief, P1 to P4, P7 and P8: no lost write, linearizable keys, equal copies, at most once | As in the first check | All |
| P5: without a majority, healthy shards serve and no removal is guessed | Intervals in the record | `majority-loss`, `drain-majority-loss` |
| P6: old and empty disks catch up | Through P1 and P3 | `old-disk`, `empty-disk`, `corruption`, `controller-replacement` |
| **New:** a zone's nodes and controllers can fail together | Every shard serves from 3 s on | `zone-outage`, with five and six controllers |
| **New:** with two of three nodes down, a shard accepts writes and keeps them | Every other node writes to every shard. Or the log copy, its primary or both fail, and one of the two nodes may return with an old disk | `two-nodes` |
| **New:** beside a lost zone, a stalled disk does not stop its shards | The same, while one disk hangs. One or two disks then stall for 0.2 to 3 s at a time while members fail | `rack-and-stalling-disk` |
| **New:** a query sees every acknowledged write, and sorts and counts exactly | A hit is a read of its key. A missing acknowledged value that matches is a read of "another value or none". Totals and buckets equal the hits. Every secondary index answers at the end | All, and `indexed-fields` during builds |
| No request passes an acknowledged alias swap or write block | The alias load | `aliases`, and every sixth round of `chaos` |
| Groups, retention, the feed, erasure, roles, revocation, restores and `recover-cluster` | As in the fourth and fifth check | Their scenarios |
| The standby's guarantee | The record of `tests/standby` | `chaos` on both sites, now with TLS |
| The upgrade from 0.4.0 and its rollback | All of the above. Queries and aliases start at the finalization | `--upgrade-from` |

A server whose queries ignored the last two writes in a write buffer had 5 violations in 47 answered queries. Eight altered records fail the checks of queries.

Not checked: power loss and clock jumps; S3; two or more old disks; the loss of the last complete copy beside a log copy; the 2 s bound of log copies, and their renewal after a minute;
`date_histogram`, paging and scrolls of filters; queries of restored indices. The standby's replicators reach the TLS clusters through plain proxies.
The shards are small, so most log copies last only briefly, and a rebuild could also satisfy the check of service.

### Findings

No run lost a write or returned a wrong answer.

1. [A second `recover-cluster` asks for `--accept-data-loss`](bugs/second-recovery-asks-for-data-loss.md) (seed 706). It has been fixed since. That run ended without its final reads, and its other checks had no violation.
2. The new flag `-secure` of `TestChaosOnBothSites` gives the replicators a gateway among their URLs, although the manual requires nodes to replicate users. With seed 3 a replicator reached it and exited, which failed the test.
   That was the test's error. With `-secure`, `startChaosSite` now leaves the gateways out of its client, and the seed passed with that change.
   The replicator accepts such a list at its start, and stops only when it first asks the gateway.

### Runs

All had TLS and two gateways (one per site for the standby), on four cores of a machine with a load average of 50 to 190 on its 32. "Faults" counts injected faults and operator actions.
The first six rows had 389,268 acknowledged writes and 9,944 answered queries, and saw a log copy 23 times.

| Commit | Run | Operations | Faults | Violations |
|---|---|---|---|---|
| Before `89c6fd6f` | Seed 701, the four new scenarios | 73,884 | 21 | 0 |
| `89c6fd6f` | Seed 702, partitions, only log copies | 142,122 | 51 | 0 |
| `685bfa54` | Seed 703, partitions, upgrade | 258,454 | 164 | 0 |
| `76e304df` | Seed 704, command 1 | 288,056 | 84 | 0 |
| `dcd9520a` | Seed 707, command 2 | 187,571 | 63 | 0 |
| `eebd40d5` | Seed 708, command 3 | 219,369 | 240 | 0 |
| `74b8b48a` | Seed 706, command 6 | 60,112 | 31 | **Failed:** finding 1 |
| `eebd40d5` | `chaos`, seed 709, command 4 | 158,713 | 38 | 0 |
| Before `89c6fd6f` | Standby, seed 2 | 2,753 writes | 34 | 0 |
| `eebd40d5` | Standby, seed 3, command 5 | 2,557 writes | 36 | **Failed:** finding 2 |
| The same, without gateways | Standby, seed 3, command 5 | 7,123 writes | 56 | 0 |
| `ebb84f07` | Seed 710, command 2, on six cores | 128,811 | Not counted | 0, but the run **failed**: [a crash left a failed snapshot](bugs/crash-leaves-failed-snapshot.md) |

To repeat the check, run these from the repository's root. Each takes 3 to 10 minutes, and `--partitions` needs root. `PREVIOUS` is the binary of `537b0e6`.

```sh
run_audit() { go run ./tests/audit run --clients 32 --settle-timeout 120s --output "/tmp/audit-$2.jsonl.gz" "$@"; }
# 1. All scenarios in random order. On a busy machine, 20 of the 31 fit into the duration.
run_audit --seed 704 --partitions --duration 480s --operations 240000 --dev-flag=--controllers=6
# 2. Log copies, zones, queries, aliases and restores
run_audit --seed 707 --partitions --duration 300s --operations 150000 --dev-flag=--controllers=6 --dev-flag=--node-flag=--recovery-rate=1MiB \
  --scenarios rack-and-stalling-disk,two-nodes,zone-outage,aliases,indexed-fields,snapshot-series,schedule,drain-majority-loss,recover-cluster
# 3. The upgrade
run_audit --seed 708 --duration 400s --operations 180000 --upgrade-from "$PREVIOUS" \
  --scenarios two-nodes,old-disk,aliases,indexed-fields,write-errors,majority-loss,replica-count
# 4. Disk faults
go run ./cmd/syncset chaos --secure --gateways 2 --duration 150s --rate 400 --seed 709
# 5. The standby
SYNCSET_LONG_TESTS=1 go test ./tests/standby -run Chaos -v -timeout 0 -secure -seed 3 -duration 10s -losses partitioned,incomplete
# 6. Recoveries, which can fail through finding 1
run_audit --seed 706 --duration 170s --operations 90000 \
  --scenarios snapshot-series,majority-loss,recover-cluster,recover-cluster-during-creation,replica-count,write-errors,aliases,two-nodes
```

## Seventh check

Model-labelled, by a model that wrote none of the product. It changed neither the product nor the checks. It repeats the sixth check's six commands with new seeds, after the last fixes of 0.5.0.

**No run lost a write or returned a wrong answer.** One harness error of a reproduction script [remains unexplained](#the-reproduction-scripts).

### The promises of the rewritten manual

P1 to P8, the standby's guarantee and that of aliases mean what they did, so [the table above](#the-promises) still applies. No run below checks these other promises against a record of clients:

| Promise | What is missing |
|---|---|
| [More old disks than allowed](../docs/guarantees.md#more-old-disks-than-allowed): the wait, the alarm, the quarantine, and the writes of a snapshot | The runs have one old disk at a time. Single reproduction scripts, such as `intact-copy-truncated-without-alarm`, have two |
| Any number of controllers may have old disks if a node reaches them | The same |
| An unlisted copy is kept while its primary runs 0.4.0 | The upgrade's runs would notice only a lost write, which needs two old disks |
| A write is acknowledged in as many racks as before; a slow node gets the copy if the shard needs its rack | A response has only the number of copies |
| A log copy serves within 2 s; a returning copy fetches its writes if the last complete copy is lost; `accept-data-loss` keeps them | The runs require service without that bound, and lose no disk of a last complete copy |
| A document expires at most an eighth of the retention late; a raised retention waits for the shards; a tombstone keeps its age | The runs check only that nothing expires early or returns, and that overdue documents expire |
| A lost zone's copies are not rebuilt elsewhere | The runs check service, and no placement |
| The conversion of clusters before 0.4.0 | Only reproduction scripts, without a recorded load |

Also not checked: power loss and clock jumps under load, and so the fsync of P7; S3; `date_histogram`, paging and scrolls of filters; queries of restored indices; full disks during the upgrade; large shards; more than one machine.
The standby's replicators still reach the TLS clusters through plain proxies.

### Runs of the seventh check

All had TLS. They ran up to six at a time, beside the reproduction scripts, on 17 cores of a machine with a load average of about 35 to 110 on its 32. No run was repeated with its seed.
"Faults" counts injected faults and operator actions.

| Commit | Run | Operations | Faults | Violations |
|---|---|---|---|---|
| `0e9e28c6` | Seed 901, command 1, which reached every scenario | 315,191 | 157 | 0 |
| `0e9e28c6` | Seed 902, command 2 | 196,360 | 112 | 0 |
| `0e9e28c6` | Seed 903, command 3 | 227,212 | 310 | 0 |
| `0e9e28c6` | `chaos`, seed 904, command 4 | 125,733 | 63 | 0 |
| `0e9e28c6` | Standby, seed 905, command 5 | 10,819 writes | 63, and 27 of the replicators | 0 |
| `0e9e28c6` | Seed 906, command 6 | 115,735 | 83 | 0 |
| `b335e493` | Seed 912, command 2 | 188,726 | 117 | 0 |
| `b335e493` | Seed 913, command 3 | 222,127 | 304 | 0 |
| `b335e493` | `chaos`, seed 914, command 4 | 132,786 | 64 | 0 |

`b335e493` is the last change of the product. It changes when a nearly full node deletes an unlisted copy. Commands 1, 5 and 6 did not run on it.

The records and logs show that each subject occurred:

| Subject | `0e9e28c6`, commands 1, 2, 3 and 6 | `b335e493`, commands 2 and 3 |
|---|---|---|
| Acknowledged writes | 292,998 | 127,978 |
| Old disks of nodes; of controllers | 20; 8 | 12; 6 |
| Log copies seen | 12 | 7 |
| Lost zones, alone; with a stalling disk | 4; 4 | 3; 3 |
| Answered queries | 16,736 | 7,370 |
| Acknowledged alias swaps; write blocks | 61; 46 | 33; 26 |
| Restored indices that were read | 38 | 12 |
| `recover-cluster` | 9 | 2 |
| Processes upgraded; rolled back; finalizations | 26; 13; 1 | 26; 13; 1 |

The standby was promoted twice, once with a shard that had not caught up. The two runs of `chaos` had 3 and 5 full disks.

### The reproduction scripts

All ran from a copy with [the repairs](tests/repro-scripts.md). None showed its bug.

| Commit | Scripts | Result |
|---|---|---|
| `889f2855` | All 160 | 158 passed, and **two ended in a harness error** |
| `889f2855` | The six of section A (lost data and wrong answers), with and without `--control` | All passed |
| `0e9e28c6` | All 160 | All passed |
| `b335e493` | 15 about full, old and hung disks, and deleted copies | All passed |

**`feed-stalls-on-two-windows` has a race in its set-up.** It creates five shards as soon as health counts five nodes, and requires one shard on each. One node had none.
That set-up alone gave such a placement in 15 of 221 new clusters, with different nodes left out, and in 0 of 101 after a wait of 0.3 s. In the five cases that were inspected, a shard moved to the empty node within 3 s.
So health counts a new node shortly before the leader places copies on it, which breaks no promise. The script passed with an added wait for the balance, which is not in the patch.

**The error of `power/controller-snapshot-not-durable` is not explained.** After a successful `init` of three controllers, the first node did not answer `_cat/indices` with 200 within 30 s.
That was before the script's first write or fault, on its FUSE file system, and the script had deleted the processes' logs. So a rare hang or exit at a cluster's first start is not excluded.

| Attempt to repeat it, on `889f2855` | Starts | With that error | Slowest start |
|---|---|---|---|
| The script's set-up alone, partly with 12 at once on four cores | 988 | 0 | 4.0 s |
| With one node, while processes and file systems are paused at random, for a mean of 3 to 300 ms | 1,138 | 0 | 5.6 s |

Four starts of the second row failed in `init`, all at one moment, because their file system processes had ended. Two of their controllers logged a SIGHUP then, so the likely cause is the exit of the checker's shell while its children were paused.
The script later passed twice, which shows that its own bug is fixed and explains nothing else. Set `KEEP_LOGS` to a directory to keep the logs of the scripts in `power/`.

Each of the ten open bugs has its script, its row in the known issues and its journal file. This check did not run those scripts.
