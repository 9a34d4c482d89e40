# Deleting an index in two steps

By P5, a shard whose members are all cut off from the controllers keeps serving. A deletion removed the index in one entry, so other nodes
answered 404 and reused the name while the old shard acknowledged writes. `5b17eed` only made the answer `"acknowledged": false`, and
loosened the independent checker to match. Other clients never saw that answer.

| Option | Verdict |
|---|---|
| Refuse the deletion unless the members are reachable | They can be cut off right after the test |
| Mark the shards, and make their copies refuse requests | Adds a case to replication, promotion and placement |
| **Delete the shards at once, and keep the index's record with their last members** | The data plane already stops a copy whose shard is gone |

A shard is fenced once one of those members has applied the deletion, because its primary needs every member. The leader asks the nodes for
their applied state version, records the fenced shards, and removes the index with the last one. Until then the name is neither usable nor missing.

- **A timeout is a 500**, as for any unknown outcome. Many clients take every 200 for success.
- **Fencing is per shard.** Otherwise deleting an old index with one lost shard would fail every `scans-*` history, not only those of that shard.
- **A new registration is no proof.** We expected it to be, but a late registration of an earlier process can commit while a later one still runs. Only a report counts.
- **Lost nodes.** The wait ends when every member has been removed, or replaced at its own address. Removal is possible because the shards are gone, so no new command is needed.
- The old one-step operation remains, only so that existing Raft logs replay unchanged.

A model-labelled review found two faults in the first version:

| Fault | Fix | Test |
|---|---|---|
| Losing the controller majority between the two entries failed every matching pattern | After 50 ms a search asks the members itself | `TestPatternSurvivesMajorityLossDuringDeletion` |
| A partitioned node counted as stopped once another took its name, at any address | At another address it is awaited until `remove-node`, which now accepts its id | `TestNodeReplacedAtAnotherAddressDelaysDeletionUntilItsRemoval` |

## Checks

`TestIndexIsNotGoneWhileItsShardCanServe` got a 404 for an acknowledged write before the change. The simulator requires that a fenced shard serves no later
operation; with one-step deletion it fails within 400 seeds.

In `tests/audit`, the changes of `5b17eed` to the checker and the workload are reverted: every 200 is a completed deletion, the reads after each deletion are
sent, and a name is reused after any outcome. Two things are stricter than before that commit. A 200 without `"acknowledged": true` is a violation, and
another client creates and deletes indices under a pattern whose histories it reads. Like the other indices that the workload creates, those are
exempt from the P5 check.

| Run, with `--partitions` | Commit | Load | Operations | Violations |
|---|---|---|---|---|
| Seed 1 | `2c08aaf` | 170 s | 115,277 | 0 |
| Seeds 2 and 3 | `e26905e` | 190 s each | 105,472, 114,628 | 0 |
| Seed 1 | Parent of `2c08aaf` | 170 s | 117,616 | 0: this run did not reach the fault |
