# Fifth test of the data fixes

A model-run test of about 30 minutes on real processes, with `ba7de9f` and `99148f8` for comparison.

## Finds

| Bug | Regression | State |
|---|---|---|
| [`remove-node` hid the reason of a refusal](../bugs/remove-node-hides-refusal.md) | Yes | Fixed |
| [Salvaged updates of a missing copy are rejected](../bugs/missing-copy-import-rejects-updates.md) | Yes | Open |
| [A salvage prefers the followed history's copy](../bugs/salvage-prefers-followed-copy.md) | No | Fixed for timestamps |
| [A recovery misses a short divergence](../bugs/recovery-misses-short-divergence.md) | No | Open |

## What held

- **Diverged histories,** with random writes, deletions, failovers and timestamps, checked against a model after the fix above. In 67 runs with a reported divergence, the import undid no write of the followed history and kept
  every higher timestamp. In 12 of them it rejected lines without a conflict. In 21 further runs the recovery reported no divergence.
- **A restored original,** with imports from a newer snapshot. Only the writes after the restore were rejected, which `ba7de9f` overwrote.
- **A new node** with a new index, a drain or more replicas, and then a power cut and empty controllers. The recovery named it in 8 of 8 runs.
- **The example consumer,** in about 400 rounds with restores and kills between its requests, and 3 purges. Its rows were right whenever it exited with 0. Rounds that ended with `recreated` were restarted.
- **Snapshots.** 40 rounds of three starts with one name, 10 with a kill, each left one restorable snapshot. None produced an abandoned record.
- **Locations** that were new, read-only, without their last snapshot, registered again, upgraded, recovered or named in a restored global state were listed normally. An emptied one got 500.
- **HTTP.** `Expect: 100-continue` from curl and after idle periods; long scroll ids and lists; streamed pages through a pause, a controller outage and a change of grants. A revoked grant ended the page.
- **25,000 users** with lists around 128 bytes kept their grants through deletions, a restart and a restore, on nodes and on a gateway.

## Changed test (model-labelled)

`TestRecoveryOfDivergedHistoriesKeepsTheWritesOfBoth` is accepted. Its earlier assertions remain, and it requires exactly the two new conflicts to be rejected. It missed two cases: its deleted document is from term 1,
and the rejected history's records have the higher positions.

## Leads

- A location that is registered with `verify=false` and whose directory does not exist answers listings with 500 after the timeout, until its first snapshot. That was the same with `99148f8`.
- Lines of the new `salvage` cannot be imported while a node has the previous release, because they need `max_primary_term`.
- `salvage` mixes the first `seq_no`s of both histories' terms, so it might drop a kept copy's last, unconfirmed entries. No run showed that.
- Not tested: S3 locations, and the save before a new node's copy on a hung disk.
