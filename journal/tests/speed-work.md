# A test of the stripes, the admission of connections and the pacing of jobs

An independent, model-run test of [the stripes](../stripes.md), [the admission queue](../connection-admission.md) and [the pacer](../background-pacing.md). The machine was busy throughout.

## Finds

Each has a test that failed without its fix. None gave a wrong answer or lost a write.

| Find | Evidence | Fix |
|---|---|---|
| An unavailable shard made a node admit 100 connections per second. Each timeout closes a connection, so pooled clients soon had none for the healthy shards | 1,000 writes per second with a timeout of 1 s, a third of them for an unavailable index: 43% of the others failed, and 77% in the last 4 s. Release 0.4.0 and the fix failed none | Pacing needs a backlog of permits or a limit on the requests in flight. Responses with 503 or 504 do not count |
| Catch-ups and jobs shared the pacer's queue, with steps of 1 MiB and 16 KiB | In a model with 125 catch-ups, a merge got 2 KiB/s. It checks whether it has become urgent only every 256 KiB | A second queue with the same limit |
| A transfer chose its priority once. If its shard then lost another copy, it stayed paced | Read in the code | It checks every 100 ms |
| The validation of a damaged copy was paced, although its shard acknowledges no write meanwhile | Read in the code | It is urgent |
| A replication latency above 25 ms kept all jobs at 16 MiB/s for good, whatever `--max-queue-delay` was | In the model, 16 MiB/s of 100 at 35 ms | The bound is half of that flag |
| A limit below twice its minimum was never probed. With many senders and a latency just above the target, each stayed there | In the model, 24 senders completed 77,000 of 90,000 operations per second. With three senders at 45% and 67% of the capacity, four of six seeds refused writes after a minute, and none with the fix | A probe may go below the minimum |

The first fix changes real overload little: in `scenario overload` with a timeout of 300 ms, it suppressed 37 of 5,244 decisions to pace. With TLS the load generator had too few cores, so that case was not measured.

## Without a find

**Stripes.** An overlay gave every task of every iteration its own goroutine, so that the race detector sees all stripes as concurrent at any load. With two calls of `runExclusively` removed, it reported 44 races in an audit of 10 s.
Every assignment to the node-wide fields of `core/replication` was also read. No run below reported a race or a wrong answer. The audits use TLS and two gateways.

| Run with that overlay | Race detector | Operations | Faults |
|---|---|---|---|
| Audit with partitions | Yes | 104,410 | 26 |
| Audit with partitions | No | 605,836 | 75 |
| Audit with partitions, from release 0.4.0 | No | 411,675 | 177 |
| Audit of large updates, overload, backups, corruption, drains, outages and write errors | Yes | 82,836 | 63 |
| `chaos` with a gateway | Yes | 163,444 | 46 |
| `chaos` with two gateways, 4,000 requests per second | No | 884,237 | 42 |
| The fault tests of aliases, secondary indexes and standbys | Yes | | |
| Audit with partitions, from release 0.4.0, after the fixes. A time limit ended its last wait for health, after the read-back | Yes | 56,253 | 179 |

After the fixes, an audit with partitions and 128 clients also passed without the overlay, with 602,971 operations and 57 faults.
The fourth run reported 11 requests that failed for too long after a pause. It had `--untimed`, whose failure timeout of a minute does not suit the scenario `outage`.
The standbys' checker failed once on a write that may have followed the recovered tail, which `90b20d2f` has since allowed.

| Subject | Result |
|---|---|
| The JSON scanner | It accepted 1.9 million of 8.1 million mutated documents, and the full validator accepted all of those |
| Clients that open a connection per request, or close their sending half, beside an unavailable index | After the fix, no write to the healthy index failed, and no health check |
| A node is killed or paused after 20 s of saturated links | The slowest of 20 writes took 0.7 s and 1.0 s |
| `--max-queue-delay 1ms`, which keeps the pacer low, under 6,000 writes per second | A catch-up after 20 s took 4 s, a `_forcemerge` 3 s, and the rebuild of 380 MB 17 s |
| The shared backoff, the collection of TLS records and expiry on a full disk | Only read. A node that refuses writes soon has no latency samples, and so no limit |

## Remaining weaknesses

- In the model with a latency just above the target, a backlog [did not drain](../bugs/backlog-stays-near-latency-target.md) within a minute at 90% of the capacity, although 99% of the offered load completed.
- In the model with 24 saturating senders, their targets differed up to fourfold and their throughputs up to fifteenfold. The total was the capacity.
- With the default `--max-queue-delay`, replication that always takes over 25 ms [keeps the jobs at their minimum](../bugs/slow-replication-throttles-jobs.md).
- A `_bulk` answers 200 even if its items have waited for an unavailable shard. So its timeouts [still pace connections](../bugs/bulk-timeouts-pace-connections.md) while the process is overloaded too.

## Second reading

| Test | Verdict |
|---|---|
| `TestOnlyRunnableHandshakesHoldPermits`, moved to `rest` | As strict. Its last step follows the new rule of one permit per admission |
| `TestNewestHandshakeIsServedAndOldestIsDropped`, deleted with its queue | As strict: the admission's tests check the order and the bound. At the bound, the newest connection is now dropped |
| `TestRawConnectionNoticesAClosedPeer`, deleted | Weaker: nothing checked a closed peer through the raw connection. `TestHandshakeOfAClosedConnectionIsNotStarted` does |
