# A request carries what was checked

## Problem

Eight bugs had one shape. A handler checked a request in its own state, and the control plane applied it to a later one; or a missing report counted as an empty one.
The windows lasted milliseconds for `accept-data-loss`, which a retrying script met within five starts of a node, and as long as a partition for a deleted administrator.

## Options

| Option | Result |
|---|---|
| Refuse in the handler whenever it cannot check | Closes the scripts' cases, but not a node that returns between the check and the commit. Kept as the first line, because it also works at version 5 |
| Expect the whole state's version | Any tick of the retention clock or unrelated failover refuses the request, so it starves on a busy cluster |
| Check in the leader before it proposes | Works at version 5, but a repeated attempt could be refused while the first one still commits, which makes "not applied" false. Used only for the three operations that are no Raft commands |
| Carry the shard's `config_version`, the nodes' incarnations and the user | Chosen. The state machine checks them from version 6 on, after it has looked for the stored outcome of an earlier attempt |

## The user

A digest of the whole user would refuse a request beside a harmless change, such as an added grant or the start of a rotation. The request has one digest per password hash and grant instead, and needs them all to remain.
The node does not know which of several hashes matched, so a user who has lost another password gets 503, and the repeated request is authenticated anew. Authenticating again inside the handler was not chosen,
because several handlers send their changes concurrently, and would also have to repeat every check of a grant.

A restore can replace its own user's password between two of its changes. The call then adopts the new record. Concurrent writes share one creation of an index, so a refusal of its user gives all of them 503.

## Irreplaceable data

`remove-node`, `drain` and three remedies of `status` each had their own idea of what a node holds. `DescribeIrreplaceableData` is now the only one. `drain` prints it and still succeeds,
because unproven writes follow many crashes of a whole cluster, and the copies have moved.

## Cost

A change computes one SHA-256 per grant of its user, three times. Reads and writes of documents are not affected.
