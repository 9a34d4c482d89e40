# A test of aliases, write blocks and the migration

A model-run test of [aliases](../aliases.md), `export --from-opensearch` and `compare`, on real processes and OpenSearch 3.5.0. The fence itself held. The faults were in what surrounds it.
Each fix has a test that was seen to fail, except the guide's refresh, which was checked by hand.

## Finds

| Find | Cause | Fix |
|---|---|---|
| After `"acknowledged": false`, a swap with `remove_index` or `must_exist`, or a creation with aliases, could never be acknowledged. Its repetition got a 404 or 400 while shards still served the old index | The refusal preceded the fence | It follows the fence, and is a 503 until then |
| An outdated process answered `require_alias=true` with a 404 after an alias had replaced the index of that name. After a swap, it refused a version by the earlier index's `version_time_unit` | No shard sees such a request | The process confirms the list of indices first |
| An interrupted restore could not continue if exactly one of an alias's indices had been created | That index counted as the live write index | The restore's own indices do not count |
| One conflicting alias kept all other new aliases from a standby. After the promotion, a write to one of them created a new index | The aliases were checked as a whole | Each is checked by itself |
| Two exports with one `--output` succeeded with each other's documents. So did a complete export whose output was gone, and one whose cursor file replaced its output | Only the size was checked | The cursor has a checksum, and the paths must differ |
| A sliced export continued at its old positions in a recreated index | Searches name no uuid | The uuids are checked at each start and end |
| A bad `--query` gave only "all shards failed", and a circuit breaker in a shard did not lower the page size | OpenSearch names both only in `root_cause` | Errors include it |
| `compare` reported no difference for an unrefreshed document that only OpenSearch had | Step 4 of the guide had no refresh | It has one |
| An alias action with `index` and `indices` ignored one of them | | A 400, as in OpenSearch |
| 20,000 patterns on 19,000 aliases took 33 s with `timeout=2s` | The deadline was checked once per index | It is checked for each alias |

The first version of the first fix also delayed the 400 of a creation without aliases, which applications send at each start. Only a request with aliases waits now.

## Left as they are

- A gateway [cannot fence](../bugs/limited-gateway-cannot-acknowledge-alias.md) an index outside its certificate's grants. A creation whose template shares an alias with such an index ends with `"acknowledged": false`, and so does a removal by a pattern that matches that alias.
  Letting any gateway wait for a state on any shard would let it delay that shard's writes. The request must go to a node.
- A sliced export ignores the `search_routing` of an OpenSearch alias, and so returns all shards, where the scroll returns one.

## What was run

| Test | Result |
|---|---|
| The audit's new scenario `aliases` with partitions, 3 minutes, before the fixes | 3 violations, each after the 404 of a repeated swap |
| The same after the first fix, 6 minutes: 144 fenced swaps, 23 unacknowledged responses, every fourth swap by `remove_index` | None in 67,667 cases |
| Its load during 10 recoveries of the control plane, 8 drains, 17 old or empty disks and 8 replacements of a controller, 7 minutes | None in 127,212 cases. The check of P5 reported 2, because at 28 operations per second a node's only request in an interval was a forbidden one |
| The scenario with drains, beside `backup`, 8 minutes, with all fixes but the last two | None in 84,880 cases |
| 182 random changes of three aliases over three standbys, with 41 kills of a replicator | The standbys had the same aliases at most 1.2 s later |
| Three sliced exports and a comparison of 130,000 documents, while two OpenSearch nodes were stopped or killed four times, once both together | All 16 exports equalled the scroll, and no command failed |
| 27 variants of a cursor file, 16 queries, 13 slices, and about 30 other bad flags and 40 alias requests | The finds above. A position of `null` counts as zero, which repeats documents |
| Filtered aliases of OpenSearch; ids, routing values and sources with unusual characters; an import and an export through an alias during a swap | Correct |
| A cluster that release 0.4.0 created: 12 requests for aliases and blocks at version 4, and then a rollback | Those that need version 5 were refused, and the rollback worked |

## Second reading

| Change | Verdict |
|---|---|
| The REST runner skipped every case without an API description | Weaker: without the `api` directory, 0 of 72 cases ran and the test passed. The runner now describes the two missing APIs, and 65 cases pass in place of 60 |
| It skipped the steps that compare the wording of alias errors | Weaker than necessary. They now require a reason that mentions an alias |
| `indices.txt`, `invalid_requests.txt`, `access_test.go`, the renamed `TestMigrationGuide` | As strict |
