# A second test of the fixes for requests, memory and the feed

A model that wrote none of these fixes tested `2e18d41` for 31 minutes, on separate processes, at a load average of about 180. The finds were fixed in that time too.

## Finds

| Bug | Regression | State |
|---|---|---|
| [Short pauses stop a secure node without a control plane](../bugs/short-pauses-stop-secure-node.md) | Yes | Fixed |
| [`syncset changes` leaves a healthy node for a hung one](../bugs/changes-rotates-to-hung-node.md) | Yes | Fixed |
| [Standard error overwrites an export](../bugs/export-to-descriptor-is-overwritten.md) | Yes | Fixed |
| [A filtered long poll gets 503](../bugs/filtered-long-poll-gets-503.md) | Yes | Fixed |
| [A refused large update gets 500](../bugs/refused-large-update-gets-500.md) | More frequent | One cause fixed |

## Without a find

- Power cuts with documents of up to 9 MB, on one and on three nodes: 87 cuts and 1,811 acknowledged writes. Two earlier runs had no wrong read either, but their final `_mget` of all keys failed; reading one key at a time passed.
- The history checker in a cluster that switches between this build and `99148f8`, and then finalizes: 82 faults and 36,680 requests.
- Eight feed consumers on a node and a gateway, while shards were killed or paused: no skipped or repeated change. With 300 of 900 shards down and 24 consumers, writes were as fast as on `83201bd`.
- HAProxy, 14 kills of nodes, and bodies of 100 bytes to 300 KB, also chunked and with `Expect`: only 201 and 500, and nothing stored twice.
- A user that was deleted during a pause of the node, also across a change of leader: 401 in 8 of 8.
- 43 requests for each of six users, against `83201bd`: only the intended 403s and sort lists differ.
- elasticdump's pages of 1 to 10,000 hits, documents of 15 MB under a budget of 64 MiB, and bulk throughput beside 1,000 idle shards.
- 28 scripts of earlier bugs in this area, and eight of these fixes.

## Changed tests (model-labelled)

- `TestNoRouteExpandsItsBodyWithoutBound` is stricter: it keeps the bodies and the limit, and a 403 before the body implies the old checks of the unauthorized client.
- `TestAllocationBeyondTheMemoryLimitWaitsForACollection` and `TestLargeMergeChecksTheHeap` follow their code, and are as strict. The other changes only add cases or methods.
- `TestDeletedUserIsRefusedAfterAPause` is right to wait for a live node, because the promise covers no other.

## Leads

- Concurrent large updates on an overloaded machine still get 500 at their deadline.
- A client that closes only its sending half gets 500 after 2 s of a stalled write, whatever its `timeout` is. That answer is true.
- `max_primary_term` gets 400 while a dead node of the previous release is registered. `remove-node` ends that, but the message does not say so.
- `syncset changes` can wait a minute at its start if shard 0 is on a hung node in `--url`, as on `83201bd`.
- Concurrent exports or scrolls of 15 MB documents under a budget of 64 MiB get 503, as on `83201bd`.
- Not run: the export over a slow link, merged imports, and compressed scroll ids.
