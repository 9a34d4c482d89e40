# Other figures

These figures were published with release `c95852f`. [Benchmarks](../../docs/benchmarks.md) has the current ones.

## The HTTP layer

| Request, HTTP layer alone | Time | Allocations |
|---|---|---|
| Create, 300 bytes | 4.3 to 5.0 µs | 2 |
| Get | 2.4 to 2.6 µs | 2 |
| History of 10 scans | 7.0 µs | 6 |
| `_bulk` of 100 | 1.8 to 2.0 µs per item | 2 |

These are the ranges of three runs of `go test ./internal/httpapi -run '^$' -bench Request`, and include the system calls of one pipelined
loopback connection.

| Retention, 3 nodes and 3 controllers | Result |
|---|---|
| History of 10 scans across 30 indices, one client | p99 2.9 to 5.2 ms |
| Longest write through 6 rollovers and 4 deletions, 12 clients | 59 to 67 ms, no error |
| Time until 95% of a deleted index's table files (about 360 MiB) are freed | 0.11 s |
| Write p99 before, and during and after, that deletion | 5.4 to 9.7 ms; 5.2 to 11.0 ms |

These are the ranges of three runs of `go test ./tests/compatibility -v -run 'Thirty|Midnight|DiskSpace'`, closed-loop.
Both tables were measured on a 32-core AMD EPYC virtual machine that was busy with other work.

On 6 nodes of that machine, confirming the list of indices adds 2 to 14% to the CPU time of a history over 30 indices. Over one index it adds
14 to 16% at 6,000 histories per second, 20 to 38% at 300, and about 0.2 ms to the median latency
(`go test ./tests/compatibility -run '^$' -bench History -benchtime 5s`). A search that names its indices needs no confirmation.

## The control plane

Five controller processes with TLS, and 1,000 simulated nodes without a data plane, on a 32-core AMD EPYC VM whose loopback was limited to 1.2 Gbit/s.
Timeouts are the defaults. Times run until every surviving node has received the result, and are the range of three runs.
[Failure scenarios](failure-scenarios.md) has the loss of a leader with real nodes.

```sh
go test ./tests/operations -run '^$' -bench AtScale -benchtime 1x -count 3
```

| 20,000 shards x 3; two cores per controller, on a machine with a load average of 50 to 60 | Time | Leader CPU |
|---|---|---|
| Idle | | 0.48 to 0.51 cores |
| Register all nodes | 2.6 to 3.1 s | 2.9 to 3.5 s |
| Create the index and distribute it | 3.3 s | 2.6 to 3.3 s |
| Crash of a rack of 100 nodes: removals and promotions, in 2 or 3 Raft entries | 0.22 to 0.24 s | 0.32 to 0.36 s |
| Full state to 900 nodes | 1.9 to 2.3 s | 2.3 to 2.9 s |

| No shards; one core per controller. No node was declared down | All nodes have a leader after |
|---|---|
| All nodes start at once | 3.6 to 3.8 s |
| The leader is paused | 0.62 to 0.86 s |
| The leader is killed | 0.73 to 0.91 s |
| All controllers restart | 1.5 to 1.8 s |

## Secure mode

Secure mode completes 10% fewer operations per server CPU-second at saturation: 9,630 to 10,340 against 10,767 to 11,211. These are three
alternating runs of `syncset bench --nodes 3 --controllers 1 --duration 8s`, with and without `--secure`, on tmpfs and 13 cores of a
heavily shared AMD EPYC VM. Checking a known password takes 0.3 µs.

## Import and export

| Command | 1,000 documents | 1,000,000 documents (291 MB) | Its CPU time | Its peak memory |
|---|---|---|---|---|
| `import --id-field --routing-field` | 0.08 to 0.12 s | 9 to 12 s | 11 s | 46 MiB |
| The same import repeated | 0.04 to 0.07 s | 20 to 23 s | 17 to 21 s | 55 MiB |
| `export` | 0.03 to 0.07 s | 7.5 to 9.1 s | 2.5 to 2.7 s | 47 MiB |
| `export` to `.gz` | 0.05 s | 8.0 to 8.8 s | 5.3 to 6.2 s | 50 MiB |

These are the ranges of three runs against `syncset dev --nodes 3 --controllers 1` on tmpfs, with 3 shards of 3 copies, on 13 cores of an
AMD EPYC virtual machine that was busy with other work. An export reads large shards one at a time, so more nodes do not make it faster.

## `verify` and the simulator

For 20,000 empty shards `syncset verify` took 3.7 to 5.5 s (three runs on `syncset dev --controllers 3`, with 6 nodes on tmpfs and 13 shared cores).

Seeds 0 to 999,999 passed at commit `14d872b`: 2.0 million promotions, 370,000 planned handoffs, 650,000 snapshots and 920,000 old disks. That took about
65 CPU-minutes on an AMD EPYC machine. The default seeds and the scenarios covered over 90% of the statements in `replication`, `forwarding`, `placement`,
`witness` and `rejoin`, and about 80% in `cluster` and `failover`.

## OpenSearch compatibility

| Check | Command | Result |
|---|---|---|
| OpenSearch's REST cases for the document APIs (51 files of commit `f81134c7`) | `SYNCSET_REST_SPEC_DIR=DIR go test ./tests/compatibility -run RESTSpec -v`, where `DIR` has the suite's `api` and `test` directories | 61 of 72 pass and 11 are skipped: 5 use aliases, 4 expect a write to stay invisible until a refresh, 1 disables `_source` in a mapping, and 1 is disabled in the suite |
| Random request sequences, compared with a running OpenSearch 3.5.0 | `SYNCSET_OPENSEARCH_URL=URL SYNCSET_DIFFERENTIAL_SEEDS=50 go test ./tests/compatibility -run Differential` | No difference in 20,000 requests, apart from error wording, scores, a search's `_shards` and the differences above |
| `opensearch-go` 4.7.3: bulk indexer, discovery and gzip, while the only configured node is killed. The test's transport makes that node's broken connections retryable | `go test ./tests/clients` | All 4,000 documents stored |
| `@opensearch-project/opensearch` 3.10.0: the same with its bulk helper | `npm ci --prefix tests/clients/javascript`, then `SYNCSET_JAVASCRIPT_TESTS=1 go test ./tests/clients` | All 4,000 documents stored |
| Fluent Bit, Vector, Logstash | | Not tested |
