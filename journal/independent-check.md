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
   [a later review](review-of-test-changes.md). Test: `TestIndexDeletionIsAcknowledgedOnlyOnceItsShardsStopServing`. The workload now stops using a name after a deletion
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
