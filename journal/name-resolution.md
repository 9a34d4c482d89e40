# Resolving a name, and refusing by it

## The problem

A process resolves an alias in its own state. If the request is sent, the shard reveals an old state ([aliases](aliases.md)). A refused request reaches no shard, so each error path had to confirm the state itself.
Model-run tests found that they did so in five ways: twice not at all, once with a refresh that does nothing without the control plane, and once followed by a lookup of the index's name, which stored a write in an unrelated index.

## Options

| Option | Why not, or why |
|---|---|
| Add the missing check to each path | That is how they came to differ. `resolveTargets` already predicted, with four flags, which items a later function would refuse |
| Confirm the state before every request through an alias | A round of messages on every write, for the sake of the few that are refused |
| Repeat any handler that answers 400 or 403 | A malformed body would get a 503 during a partition, and a `_bulk` has results beside its refusals |
| **Resolve without I/O; after a refusal, confirm once per request and resolve again from the start** | Chosen |

`ResolveName` gives a name's index, alias version and grant in one state. `ConfirmRefusal` wraps an evaluation, and `routeItems` does the same for the items of a request. Nothing is carried over from the evaluation in the old state.
One confirmation per request is enough, because any state after the request's arrival is a valid one to answer from.

The confirmation is the catalog check, so everything that changes an alias's meaning must raise the catalog version and wait for the witnesses. The deletion of an index did not, and a creation waited only through its shards' placement.
The first needs cluster version 6, because the counter is part of the replicated state.

## Cost

- A 403 for a name, or a 400 for a missing routing value or a version in the future, takes one catalog check and one refresh, which concurrent requests share. The other items of its `_bulk` wait [briefly](bugs/refused-item-stalls-bulk.md) for that. If neither the control plane nor
  a majority of the witness group answers, it is a 503, unless a shard executes another item with that name. A user without the role on any index still gets its 403 at once.
- The name of an index is confirmed too, because an alias may have replaced it.
- An accepted write reads the clock once more, for [its age](bugs/abandoned-write-waits-for-alias.md), and a `_bulk` makes one pass less over its items.

Instructions per request in `BenchmarkRequest`, counted with Cachegrind because the machine was too busy for timings. It has no authentication. Allocations did not change.

| Request | Before | After |
|---|---|---|
| Create | 29,743 | 29,808 |
| Get | 20,467 | 20,532 |
| History of 10 | 45,726 | 46,122 |
| `_bulk` of 100 | 1,454,453 | 1,449,666 |

## Wrong guesses

- A creation first carried the state version of its authorization in the new index's `alias_version`, which the state machine overwrites. The HTTP tests passed, but the leader refuses that field from a node. It is now a field of the request.
- The suggested fix for the abandoned write was a check before the first submission. The forwarder would then have retried for another 2 s after a wait of 1.9 s, so it also gets the request's age.
