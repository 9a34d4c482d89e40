# Overload and rebuilds

These figures were published with release `c95852f`. [Benchmarks](../../docs/benchmarks.md) has the current ones.

A node that is short of capacity queues requests, and answers a bounded share of them with 429. A 429 means that nothing was applied.
Clients should wait for `Retry-After` (1 s) with jitter and resend. [Gray failures](gray-failures.md) have their own page.

## Limits

| Where | Signal | Reaction |
|---|---|---|
| Receiving node | For 1 s, two thirds of the completed requests took over `--max-queue-delay` (50 ms) and over three times the idle latency | Limits the requests in flight, to no fewer than 128, and queues the others. Hot shards, which each cause over a quarter of the total latency, share a separate queue and a limit of at least 32 |
| Receiving node, requests with over 16 writes | Bulk writes have waited 100 ms, and single requests are a quarter slower than before | Shrinks the window of bulk writes in flight from at most 16,384 to as few as 32, and refills one of at most 192 only every 10 ms. While some have waited 2 s, new bulk requests are blocked |
| Primary | A copy's engine or disk is short of space, or too many bytes are uncommitted | Refuses writes before numbering them. The receiving node retries them, and after 100 ms blocks new writes to that shard |
| Primary, for a copy that catches up from the log | The copy's lag falls faster than `--recovery-rate`, with each entry counted as at least 4 KiB | Delays its log reads, unless writes wait for that copy |
| HTTP server | Requests and responses hold a quarter of `--memory-budget` | 429, for large requests first |
| HTTP server | No thread is idle | Starts 16 to 128 requests and 1 to 8 TLS handshakes per round, and polls the peers' sockets between rounds. The newest handshake goes first, and the oldest is dropped if 8,192 wait |

A request gets 429 **on arrival** if it is blocked, or if its queue's delay exceeds `--max-queue-delay`. A refusal costs over half the CPU time
of a served request, so after the first 256 a node refuses only one operation per 16 that it completes. The other requests wait to be served, and get 429
**after 2 s** or half their `timeout`. A request that waits for a failover causes no refusal, and leaves the bulk window after 200 ms.

An active limit costs about a tenth of the throughput, so a backlog drains only below about 90% of the capacity. Plan with the capacity over
ten minutes or more, which includes compactions.

## Measurements

Each run checks every answer and reads every acknowledged write back. None lost a write or returned a stale answer. A cell `a / b / c` holds three runs,
of commit `3df5305` unless stated. Load is open-loop and Zipf-skewed: five writes to one read, of 300-byte documents with three copies, on 6 nodes and 24 shards.
All processes ran on one 32-core AMD EPYC virtual machine, otherwise idle and with one disk. Runs marked **tmpfs**, and all plots, had their own cores on a busy machine,
whose speed varied by up to 2x. The journal has profiles and alternatives for [overload](../metastable-overload.md) and for [uploads and rebuilds](../background-load.md).

## Twice the capacity

`taskset -c 6-15 syncset scenario overload --cpus 0-5 --duration 10s --warm-up 2s`, and at the same time `hot-shard` on the other 16 cores.
Capacity is the throughput of 1,024 closed-loop clients over 5 s. Then 12,000 connections offer twice
that, and drop a request at its first 429. In `hot-shard` that load writes and reads one key, beside 1,000 requests per second to all shards.

| | `overload` | `hot-shard` |
|---|---|---|
| Capacity per second | 73,770 / 65,234 / 72,504 | 110,287 / 91,792 / 114,847 |
| Goodput / capacity (goal: 0.8) | 1.06 / 1.10 / 1.09 | 0.93 / 1.02 / 0.96 |
| 429s per second | 4,532 / 4,291 / 4,389 | 1,797 / 1,938 / 1,501 |
| Time to a 429: p50, ms | 14 / 14 / 13 | 7 / 6 / 7 |
| p99 | 86 / 84 / 85 | 48 / 59 / 56 |
| Time to an answer: p50, ms | 147 / 159 / 144 | 101 / 110 / 99 |
| p99 | 283 / 313 / 315 | 358 / 369 / 289 |
| Wait for a free connection: p99, ms | 7,602 / 6,914 / 7,275 | 10,879 / 9,175 / 10,551 |
| Requests to all shards, the hot one included: refused, % | none | 0.3 / 0.4 / 0.3 |
| Their p99, ms | none | 259 / 274 / 226 |
| Peak node memory, MiB of 1,024 | 540 / 523 / 547 | 234 / 235 / 234 |
| Evictions and other Raft entries | 0 / 0 / 0 | 0 / 0 / 0 |

Times run from sending. **Most of the excess is delayed, not refused:** queued requests occupy the connections, so the nodes receive only 0.95 to 1.17
times the capacity, and the rest waits in the generator until after the 10 s. Goodput can exceed the capacity of 1,024 clients because batches are larger.
On five cores and tmpfs, `hot-shard` reached 0.82 / 0.84 / **0.72**; during the third run the capacity fell by 23%.

![Timeline of overload](images/overload.svg)

## A burst at 80% of capacity

`syncset scenario burst --cpus 0-1 --warm-up 20s --baseline 10s`, on tmpfs, sends 5 s of requests at once and then continues for 55 s. Its 3,000 clients resend a refused request
within 200 ms. The backlog drained after 14, 27 and 46 s in three of six runs, and **not within the 55 s** in the other three, whose capacity fell by 4, 15 and 20% meanwhile.

## Ten minutes near capacity

Both series ran on two cores and tmpfs, with `--node-flag=--log-retention-size=64MiB` and 3,000 connections.

- **Overloaded:** `syncset scenario sustained-load --cpus 0-1 --warm-up 2m --baseline 1m` offers 80% of the capacity of its third minute, which was 24,095 to 25,516 per second.
  Compactions grow with the index, so that is more than the cluster sustains.
- **80% of what it sustained:** `syncset bench --workload peak --shards 24 --rate 15000 --connections 3000 --duration 10m`, against `syncset dev`.

| | Overloaded | 80% |
|---|---|---|
| Served per second | 18,834 / 18,624 / 18,987 | 14,995 / 14,999 / 14,993 |
| Raft entries (goal: 0) | 0 / 0 / **8** | 0 / 0 / 0 |
| 429s, which were retried | 317,968 / 260,459 / 216,274 | 13,503 / 12,446 / 16,718 |
| Requests abandoned after 60 s | 0 / 0 / 0 | 0 / 0 / 0 |
| p50, ms | 5,145 / 3,162 / 3,703 | 16 / 17 / 17 |
| p99, ms | 52,167 / 35,127 / 39,584 | 1,090 / 2,376 / 2,507 |

The 8 entries are a **false eviction**: one node, with a third of a core, lost its replicas for 0.4 s. Its cause is not known. Nodes peaked at 947 of 1,024 MiB in that series.
At 80%, each cluster fell 3 to 4 s behind once, and recovered.

![Timeline of the third run at 80%](images/sustained-load.svg)

## Simultaneous TLS connections

18,000 clients connect at once to `syncset dev --secure` on two cores and tmpfs, and each writes one document, beside 1,000 live requests per second. Only the live load is read back.
The connecting client is not part of the repository.

| Figure | |
|---|---|
| Last client answered, s | 7.4 / 8.0 / 8.0 |
| Errors, 429s and Raft entries | 0 / 0 / 0 |
| Live p99, ms | 232 / 412 / 328 |

A health check over a new connection can time out meanwhile. Clients that then close their established connections prolong the overload.

## Backlog uploads through a failover

`syncset scenario backlog`: default settings and 3,000 live requests per second. 100 depots each upload
50,000 scans, 500 per request. One node is killed after 10 s, and its copies are rebuilt 60 s later. The p99 is that of live writes, the failover and the
rebuild included.

| Figure | `backlog` |
|---|---|
| Scans per second | 40,907 / 36,059 / 28,701 |
| Live p99 before, ms | 2.70 / 2.77 / 2.53 |
| During | 5.28 / 5.18 / 4.99 |
| After | 2.56 / 2.56 / 2.62 |
| During / before (goal: 2, met without margin) | 1.95 / 1.87 / 1.98 |
| Longest wait, ms | 85 / 84 / 122 |
| Live errors | 0 / 0 / 0 |
| 429s to the 10,000 uploads, which were retried | 73 / 166 / 478 |
| Time to those 429s: p50, ms | 2.1 / 2.1 / 2.7 |
| p99 | 2,015 / 2,015 / 2,015 |
| Peak node memory, MiB | 558 / 537 / 551 |

![Timeline of an earlier run of backlog](images/backlog.svg)

## A rack that never returns

`syncset scenario rack-rebuild --duration 5s --warm-up 2s --baseline 8s`, on commit `81f99a0`: 8 nodes in 4 racks, 4 shards filled with 16 KiB documents
to 1 GiB per copy, and 3,000 requests per second once the compactions of that data have ended. `--duration` sets the rebuild delay, and
`--recovery-rate` is the default 100 MiB/s.

| Figure | `rack-rebuild` |
|---|---|
| Lost, MB | 4,371 / 4,371 / 4,345 |
| Nodes that rebuild in parallel | 4 / 4 / 4 |
| Rebuild, ms | 12,052 / 12,156 / 12,628 |
| MB/s per rebuilding node | 91 / 90 / 86 |
| Write p99 before, ms | 2.72 / 2.58 / 3.02 |
| During | 3.76 / 3.74 / 7.46 |
| After | 2.77 / 2.88 / 4.93 |
| During / before (goal: 2, **missed** once) | 1.38 / 1.45 / 2.47 |
| Longest wait, ms | 7 / 14 / 15 |
| Errors | 0 / 0 / 0 |

**Projection, not measured:** if the 135 survivors of a 150-node cluster each rebuild at 86 MB/s, and the network between racks
carries 12 GB/s, a 4 TB rack takes 6 minutes after the rebuild delay.

![Timeline of rack-rebuild with copies of 512 MiB](images/rack-rebuild.svg)
