# Bounds on what one request costs a node

A model-labelled reading of the data plane looked for lost writes, wrong answers, hangs, leaks and unbounded queues. It found no
violation of P1 to P8. It found that the limits counted a request's own bytes and not the work that it causes. The simulator has
four keys and tiny documents, and the load tests use documents of up to 2 KB, so neither could show that.

The reproductions used `syncset dev` with 3 nodes and one shard, on a memory file system and 13 heavily shared cores. Each figure is
a single run unless two are given. They show whether a failure occurs, and are not speed measurements.

| Requests | Before | After | Change |
|---|---|---|---|
| One bulk of 128 small updates of a 4 MiB document | No item succeeded in 52 s; 16 failovers; 1.9 GB per node | All in 5.9 s; no failover; 0.38 GB | A batch is evaluated in parts of 4 MiB, each after the previous one has committed |
| Three bulks of 128 no-op updates of a 1 MiB document, with `_source` | 3 failovers | None | Returned sources end at 16 MiB. The reply had 128 MiB, and a frame holds 64 |
| 20 clients search 3 million documents for 10 s with `timeout=200ms`, then one more search | 503 after 30 s | 200 after 6.3 s | Waiting scans expire |
| A search of one routing value with 3 million documents, four times | 2.5 to 4.6 s; a concurrent write and get took up to 1.0 s | 1.3 to 1.5 s; 0.07 s | It leaves the event loop after 512 KiB. A retry joins the running scan |
| 120 clients get an 8 MiB document twice | 1 and 1 failovers | 0 and 0 | Large results are refused while the send queue is long |
| 75 clients put 8 MiB twice | 100 and 73 unknown outcomes; 23 and 27 failovers | Neither in two runs. With 12 shards and 256 ids, one failover after a slow-disk verdict | A window of 8 MiB per shard at the forwarding node |
| A rebuild whose throttled log replay takes 90 s | The copy was discarded 30 s after its snapshot | Green with one snapshot | Each log read renews the pin |

From the code: a scan of over 8 s could never complete, because each retry made the sender ignore the previous attempt. An idle copy
kept the request history of its last 2 to 4 s of writes, 56 bytes each, so every imported index cost memory until a restart.

## Options

- **Large updates.** Answering the excess items with 429 would be shorter, but fails a valid request on an idle cluster. Evaluating in
  parts adds one rule: a batch that is interrupted after logging a write is in doubt. A mutation covers that rule.
- **Abandoned scans.** A count limit alone leaves hours of work queued. A deadline in the attempt would change the wire format. A sender
  already repeats a refused read while its client waits, so refusing after 1.2 s needs neither. Scans that wait longer lose their order.
- **Large puts.** The first guess was that the send queue's overflow was the whole cause, as for gets. With only that fixed there were
  still 31 and 30 failovers: the primary refused all but two writes, and each refused one was sent again, 8 MiB every 64 ms.

## Second reading

Another model-labelled reading found three regressions in these changes, each on a healthy cluster. The setup was the same.

| Requests | Before | After | Cause and change |
|---|---|---|---|
| One bulk of 4,800 small writes and 80 updates of a 15 MiB document | 1,063 unknown outcomes and 654 × 503 | All succeed, in 4.9 s | The batch outlasted its attempt, so the reply was ignored, and the history had forgotten its start when the retry was evaluated. A retry now joins the pending batch |
| One bulk of 4,000 small writes, then updates of two 5 MiB documents | 5.0 s; 944 unknown outcomes | 0.12 s | A partial lookup ended after as many writes as it had loaded sources. It now ends at the excess update |
| 40 clients put 1 MiB for 12 s, three alternating runs | Maximum 12.1, 12.1, 9.6 s; median 0.04 s; 3,800, 3,690, 3,750 puts | Maximum 0.37, 0.35, 0.33 s; median 0.09 to 0.17 s; 3,647, 2,870, 4,193 puts | Waiting batches polled the shard's window, and new ones overtook them. It now has a queue |

The first version of the join skipped batches that waited for a confirmation. A request could then have two pending batches, and a
third attempt got the first one's "noop" although the second wrote. The simulator found that at seed 6502, and a mutation now covers it.

## Remaining

Replication's window is 4 MiB per follower and the send queue holds 128 MiB. A node with a large `--memory-budget` and over 32
saturated shards on one slow link could still overflow it. This was not reproduced.
