# Import, export and real clients

## Making an import safe to repeat

| Option | Verdict |
|---|---|
| Unconditional `index` | A repeat raises every version and overwrites newer writes. Rejected without building it |
| `create`, counting each 409 as "already there" | Idempotent, but two lines with one id and different content lose one silently. Rejected |
| `create` or an external version, and an `_mget` of the conflicts | Chosen. A first import pays nothing. A repeat of 1,000,000 lines took 35 s against 20 s, and 71 s against 38 s, at load averages of 170 to 280 on 32 cores |

Lines without an id get a hash of their content. Adding the line number would keep identical lines apart, but then deleting one bad line and
repeating the import would duplicate everything after it. Lines go to workers by a hash of the id, so the first of two lines with one id wins
whatever the concurrency, unless an item is retried or one of them is too large for a batch.

A `_bulk` line cannot hold a line break, so such documents, and those above 1 MiB, are sent one `PUT` each.

## Input variants

Of 47 generated variants of an 8-line file, 25 gave the same result, and 15 changed a document's bytes, which are stored as given, or were empty. The
other 7 (a JSON array, CR-only line ends, `NaN`, comments and the like) were rejected by line number. A JSON array produced 66 rejections, so the
reason for its first line now names the `jq` command that converts it.

## opensearch-go did not fail over

With one address and one `DiscoverNodes` call, killing that node failed 2,261 of 4,000 bulk items with "seed fallback request failed".

1. First guess: syncset's `_nodes` response lacks a field. The client's debug log showed all three nodes discovered.
2. Second guess: the first health check is only delayed. After 90 s the client had still used no other node.
3. Cause, in the client's source (4.7.3): when it promotes its single-node pool, it lists the discovered nodes as dead without a time of death. The
   resurrection loop takes that for "already alive" and ends without sending a request, so no server can affect it. A second discovery sets the time.

The test now sets `DiscoverNodesInterval`, waits until all three nodes have received a request, and then makes the same kill with the same
checks. The JavaScript client passed at the first attempt. Neither needed a server change.

conda-forge's `vector` is an unrelated Python library, and neither it nor Debian 12 has Fluent Bit, so no shipper was run.

## A data race in the progress bar

`go test -race ./tests/transfer` failed intermittently. The library's silent bar starts a spinner goroutine that reads the bar's state without its lock, which
showed only when the first page took longer than the spinner's interval. All bars now run without that timer.

## Export of many small shards

An export read one page at a time, and needed an empty page to end each shard. An empty index of 20,000 shards took 34 s.

| Option | Result |
|---|---|
| The server omits the cursor on a short page | Rejected: a page also ends at the engine's size limit, and a wrong guess would truncate an export silently |
| Shards in parallel, in any order | Not built. It is the only option that speeds up large shards, but two exports of one index would no longer be identical |
| Read about 1 MiB of the next 8 shards ahead, and write in order | Chosen |

500,000 documents on 3 nodes, old and new alternately on a busy machine, with identical output:

| Shards | Output | Before, s | After, s |
|---|---|---|---|
| 3,000 | Plain | 11.3, 10.4, 10.6 | 5.4, 6.3, 4.8 |
| 3,000 | Gzip | 10.0, 10.7, 8.4 | 3.2, 2.6, 2.9 |
| 3 | Plain | 2.9, 1.9, 2.0 | 2.0, 1.8, 2.5 |
| 3 | Gzip | 2.1, 2.7, 2.1 | 2.0, 2.3, 1.9 |

## opensearch-go does not retry every broken connection

Its bulk indexer test, which kills a node, failed in 4 of 880 runs on starved cores. Each time the indexer reported one request of 96 items as failed.

| Error | Runs | Cause |
|---|---|---|
| `failed to read body, status: 200` | 3 | The kill fell within a response. The client's retry loop ends at the header |
| `server closed idle connection` | 1 | Go's transport returns an error that is no `net.Error`, so the client does not retry it |

No server can prevent either, so the test was wrong to expect the client to hide them. A first replacement tolerated these two errors and resent their items,
which was looser. The original assertion of no failed item is restored. Instead, the test's transport reports a broken connection to the killed node as a `net.Error`, which
the client retries by itself. A model-labelled review found that this would hide errors before the kill, so those now fail the test. An application with the default transport must still resend such items, as the manual says.
