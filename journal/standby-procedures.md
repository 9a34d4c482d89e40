# The standby's move, tail and aliases

## Problem

Model-run tests showed that the procedures around a standby lost acknowledged changes, although the replication itself lost none. Each of the bugs has a file in `bugs/`.
Only the chosen options were built. The others were rejected by reasoning.

## Ending the writes for a planned move

A write block answers 403, which deployed scanners do not retry. `index.standby` answers 503, but a replicator must refuse a source with that setting, or its lag is false.

| Option | Result |
|---|---|
| Let a write block answer 503 | Rejected. OpenSearch clients and the manual know the 403, and a source cannot tell whether a standby follows it |
| Let a replicator follow such a source for some seconds | Rejected. A second standby's lag is then too low by those seconds, and a backlog can outlast them |
| Promote first, and recover the tail afterwards | Rejected. The loss of the old site between the two steps loses writes |
| Let `--recover-tail` run before the promotion, if the source already has the setting | Chosen. It copies pages until each shard is complete, and exits. It never lowers the lag, and a mistyped command cannot end a source's writes |

## Settings, mappings and aliases in the tail

A two-way comparison cannot tell an unsent change from a later change of the new site. The promotion therefore stores a hash of each part, from cluster version 6 on, and the recovery is a three-way merge.
It advances the hashes, so a repeated run undoes no later change.

Equal values do not prove that the new site has acknowledged nothing: a client may have set the same retention again. So the merge never applies a change that deletes documents or redirects clients. It prints those.
Without hashes it applies only a longer retention, because an expiry is final.

## Atomic groups in the tail

The feed in key order does not say which changes were a group, and a later change can replace one member. Only a whole routing value is a safe unit.

| Option | Result |
|---|---|
| One `_bulk?atomic=true` per routing value | Rejected. It has at most 16 items, and needs a request per parcel |
| Cut at gaps of `_seq_no` | Rejected. Consecutive groups of one routing value have no gap |
| A route that merges a shard's page as one group | Chosen. Primaries already commit groups of that size for pages, so only the validation of a gateway's writes needs version 6 |

## Aliases

Copying all aliases with every replicator would strip the standby of an index that was deleted by mistake and created again. So a replicator copies only the aliases that its own index has at either site, but to all standbys of the source.
The command is the existing one, which already took several indices, so this works at cluster version 5.

## A wrong guess

The first test of an unavailable shard passed without the fix, because its documents did not reach the shard that it counted.
