# Matching OpenSearch, and not answering from a stale index list

## What each check found

The handlers were written from recorded responses and from knowledge of OpenSearch's behaviour. The REST cases passed at
the first run (61 of 72, the rest by named differences), and found nothing. The differential test failed on all 10 seeds,
within 42 requests each:

| Difference | Resolution |
|---|---|
| `if_seq_no` with `doc_as_upsert` is a 400, not a conflict | Fixed |
| `version` on an update has one error type in `_bulk` and another alone | Fixed |
| A no-op update reports 0 shards alone, but the real counts in `_bulk` | Fixed |
| A source filter drops an array's object once it has no members left | Fixed |
| `_source=false` on the `_source` endpoint is refused before routing is checked | Fixed |
| In `_bulk`, a parse error in a later line precedes a validation error in an earlier one | Fixed |
| With `_source=false`, OpenSearch sometimes omits `_routing` | Kept: we always return it |

After these, 50 seeds of 400 requests show no difference on a real cluster. The generator gives each id one routing value,
since identity differs deliberately, so it cannot find bugs in that difference. Reading the code found two there:

- An update that omitted a routing value equal to the id cleared the document's routing flag, which removed it from its history.
- A search's `routing` parameter is a comma-separated list, so the history of parcel `a,b` read other shards and came
  back empty. The round-trip test had this value and passed by chance with 3 shards; it fails with 64.

The every-route authorization test found that `PUT /_settings` without an index answered 200 to a reader, having filtered
out every index. Only read routes filter now.

The first fuzz target for requests started a server per input and ran 1,749 inputs in 40 s. Calling the handler directly
runs 261,490 in 60 s. Neither found a failure.

Of 24 rewritings of a `_bulk` body, those with a byte-order mark, CRLF or blank lines store the same documents. A body
without a final newline is refused with a clear reason, as OpenSearch does.

## Stale index lists

A node resolves names in its own cluster state, which lags. A history over `scans-*` that omits the new day's index would
miss an acknowledged scan.

| Option | Verdict |
|---|---|
| A linearizable check before each search | Puts the control plane on the hot path, and stops reads without it |
| Delay the first write to a new index by 50 ms | Narrows the window, and does nothing for a paused or partitioned node |
| Ask every node before the first write | 150 × 150 queries per new index |
| Check only when a name or pattern has no match | Free when healthy, but misses the case of an old match and a new one |
| Also return the primary's highest shard id with each read | One varint. A node that sees a higher id than its own refreshes and repeats the search, or answers 503 |

We use the last two. A node that lags for long is declared dead and loses its primaries, so its reads are answered by nodes
with a current state. A window remains: the requesting node and every primary that it reads must all lack an index that
other nodes have already acknowledged a write to. A new index's shards are placed one Raft entry after its creation, so all
of them must be two entries and one write behind. Creating an index a day ahead closes the window.
[Witness groups](index-list-freshness.md) later replaced both.

A write that reaches a deleted index's shard was not applied, so it is routed again after a refresh. This covers an index
that was deleted and created again under the same name.
