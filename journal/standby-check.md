# The independent check of the standby site

This review is model-labelled. `tests/standby` was written from the specification before the feature existed, by a reviewer who wrote none of it.

## Promises

| Promise | Check |
|---|---|
| A key holds a write that the source committed, with its bytes and version, even a lower one | The standby's own feed against the clients' record |
| A key never goes back; a restart repeats nothing; a second replicator is harmless | The same feed must be a strict subsequence per key |
| A `caught_up` shard is a prefix with whole groups | Reads between two status requests, and all keys at the promotion |
| It ends with the source's documents, versions and deletions, also after an outage that outlasts the log | Equal feeds, and equal exports byte for byte |
| It refuses clients' writes; the source never waits for it | A writer on the standby; 500 acknowledged writes during the outage |
| A promotion fences every replicator | Each must exit and name the promotion, and no unwritten key may change |
| The recovery fences the old site, applies unsent changes to unwritten keys, lets the higher state win and lists the rest | Each key's expected state and the conflict file, with writers on both sites |
| Failing back starts the old site as a new standby | The next cycle |
| The alert; the targets for lag, rates, CPU and a failover; ages; suspended purges; users and billing | Not checked. The test only prints how much too low a reported lag was |
| A start from a snapshot; the lag in `status` and the metric without a replicator; the errors for a 410, a wrong target, another shard count and a promoted target | Once, with the manual's commands on two new secure clusters and three documents, through the promotion, the tail and the reverse replication. All worked, and the restored document was not copied again |

## Design

- A writer abandons a parcel after an unknown outcome. That write is then its keys' last, and the source's final contents say whether it committed. So the history is exact and needs no search.
- A witness on the source's feed was rejected, because it skips versions in key order and shares the replicator's faults.
- The check runs beside `tests/audit`, which may import nothing of the product, and so could not run `chaos`. `-from` and `-to` select running clusters. That mode passed on two secure local clusters.
- The checker finds each of 16 faults planted in a record. None was planted in the product. With one cluster under `chaos` as its own standby, it found nothing in 5,233 writes and 1,436 shard reads.

## Findings

| Finding | Result |
|---|---|
| By reading: the feed drops a source's line breaks and outer whitespace, so its changes cannot be applied verbatim | The replicator's pages have the exact bytes |
| The first run reported missing conflicts, each with the source's version plus one | An error of the checker: the client's write had followed the recovered change. It now exempts exactly that case. A second reviewer agreed: the exemption waives only the conflict's line, and the key's final state is still checked |
| A reported lag can be too low, probably by the time that a page is in transit | [Fixed](review-of-the-standby.md#the-lags-clock), and partly an error of the checker |

## Runs

The server was a merge of the feature's first working commits, so the check must be repeated on the final code. No run had a violation.

| Run | Cycles | Faults of the clusters | Of the replicators | Acknowledged writes | Slowest promotion | Lag too low by at most | Duration |
|---|---|---|---|---|---|---|---|
| Failover and failback, seed 1 | 3 | The source killed once | 22 | 16,170 | 0.17 s | 31 ms | 45 s |
| `chaos` on both, seed 1 | 1 | 33 | 9 | 5,244 | 1.8 s | 0 | 45 s |
| Seed 2 | 3 | 123 | 93 | 26,565 | 0.26 s | 450 ms | 146 s |
| Seed 3 | 3 | 104 | 111 | 23,269 | 0.62 s | 4 ms | 123 s |

The two tests with seed 1 passed again on the merged feature, in 88 s on a busy machine with four threads per process.
