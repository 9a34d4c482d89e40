# A complete list of indices for patterns

A node expands `scans-*` in its own cluster state. If it and every primary that it read lacked a newer index, it answered 200 without
that index's acknowledged scans. The [independent check](independent-check.md) found this, and we documented it, in the belief that a fix
would put the control plane into every search. That belief was wrong: any set of processes will do, if it intersects those that
must learn of an index before its first write.

## Options

Only the last was built. The figures of the others are estimates for 150 nodes, each with up to 1,000 checks per second.

| Who confirms a node's list | Who must know a new index | Verdict |
|---|---|---|
| The control-plane leader | Nobody else | 150,000 barriers per second on one process, and no pattern search without a majority, against P5 |
| Nobody; the node holds a lease | Every node, or its lease expires | Depends on clocks |
| The members of the shards that it reads anyway | One member of every shard | No extra message, but one lost shard anywhere stops the next day's index |
| Any nodes in 3 racks, such as those primaries | All nodes but those of 2 racks | Nearly free, but any 3 failures in 3 racks stop the next day's index |
| A majority of all nodes | Half of all nodes | 75 probes per check |
| 3 of 5 fixed nodes | 3 of the 5 | 90,000 probes per second on each of them |
| **A majority of the node's own group** | **Half of every group** | 3 probes per check with 6 nodes per group, spread evenly, whatever the cluster's size |

Groups have 6 to 11 nodes, and each rack is spread evenly over them. Ten simultaneous random failures among 150 nodes block a
creation with a probability of about 0.4% with groups of 6, and 6% with groups of 5.

## Design

- The catalog version is the highest shard id plus the witness epoch. An explicit counter would differ between controllers that replay
  the log of an earlier release from different snapshots. For the same reason the leader, not the state machine, delays the placement.
- A witness stores nothing: after a restart it loads a state at least as new as its registration.
- A node with an old state asks its old group. So the previous groups stay required until half of each knows the next epoch, and only one
  change is pending at a time. Without this rule the simulator first failed at seed 42,412. That is too rare for the mutation suite, so
  `TestPlacementWaitsForWriteQuorumOfEveryWitnessGroup` covers it.
- A node leaves its group only after the rebuild delay, so a failover starts no epoch, and old failures do not accumulate.
- One round runs at a time, and passes the batch gate with its searches. A check thus takes at most two round trips, as a forwarded read does.
  Holding a probe's reply for the read's reply would save a packet, but double that; it was not built.
- An unplaced index counts as empty if the control plane confirms that. Otherwise a blocked creation would fail every history.

## Cost

Six nodes with data in memory, on 18 shared cores of an AMD EPYC virtual machine with a load average above 100. Open-loop histories of 10 scans, all checked, with
`go test ./tests/compatibility -run '^$' -bench History -benchtime 5s`. The pattern case ran alternately on `2c08aaf` and its parent, three times each.
CPU is the sum over all nodes, idle work included.

| Indices, histories per second | CPU µs before | After | Medians | p50 ms before | After | p99 ms before | After |
|---|---|---|---|---|---|---|---|
| 30, 600 | 1319, 1167, 1379 | 1448, 1267, 1344 | +2% | 1.63, 1.48, 1.68 | 1.60, 1.49, 1.54 | 5.4, 2.7, 3.0 | 3.0, 2.7, 3.0 |
| 1, 6,000 | 263, 280, 275 | 349, 306, 318 | +16% | 1.69, 1.65, 1.64 | 1.85, 1.85, 1.85 | 7.1, 4.2, 4.2 | 4.6, 4.5, 4.5 |
| 1, 300 | 1077, 965, 935 | 1398, 1271, 1333 | +38% | 1.49, 1.34, 1.28 | 1.57, 1.41, 1.49 | 3.5, 2.1, 2.0 | 2.4, 2.1, 2.3 |

An earlier and noisier run compared the pattern with the same indices by name, which need no check, in one binary. Its medians
were +14%, +14% and +20%. So the cost with 30 indices is between 2% and 14%, and this machine cannot say more. It is six messages per round, and
falls as more searches share one. It was not measured on 150 nodes.

## Other answers that rested on an old state

| Answer | Now |
|---|---|
| `ignore_unavailable`, `_refresh`, `verify`, a search that reads no shard of some index | Catalog check |
| `routing_missing_exception`, or an export's shard count, from an index that another has replaced | Catalog check before the 400 |
| A pattern without a match | Catalog check instead of the control plane, so it works without a majority |
| An unknown name | Catalog check, which fetches a newer state from a witness. A model-labelled review found that the first version lacked this. A 404, also that of `_cat`, needs the control plane |
| Index, template and settings descriptions | The control plane, unless `local=true`, as in OpenSearch. Witnesses do not learn of every such change |

## Limits

- If the controller majority fails between an index's creation and its placement, normally one entry apart, patterns that match it get 503
  until the majority returns. No node can prove that the placement has not committed. That window existed before.
- While a group lacks a majority, its nodes wait 40 ms in each round and then ask the control plane.
- Health, `_cat` and users still come from the last known state.

## Checks

Two tests in `tests/faults/catalog_linux_test.go` returned one of two scans before the change. The simulator verifies each confirmed check against the
placed shards, and two mutations fail within the default 2,000 seeds. `tests/audit` now reads histories over a pattern whose indices it creates and deletes.
Its one 170 s run on the old binary did not produce the fault, so it is the weakest of these checks.
