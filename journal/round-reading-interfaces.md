# Reading of the interfaces

A model-labelled review of the changes from `4e7be89` to `714f834`, by a reader who wrote none of them. The review's own changes have had no second reader.
All figures are from a shared machine with 32 cores and a load average of 10 to 100.

## What was read

The whole diff, with its tests, of `auth`, `certificates`, `config`, `frontend`, `httpapi`, `metrics`, `resources`, `statuspage` and `tests/endpoints`, and of `access`, `cluster`,
`document`, `flowcontrol` and `forwarding` in `core`. `datadir` is unchanged.

Not read: the snapshot, feed and standby handlers of `httpapi`, and the snapshot commands of `core/cluster`. The status page was read, but not opened in a browser.
[Another review](round-reading-backups-and-feed.md) covers backups and the feed, and has the faults of abandoned snapshot runs.

Reading found no missing permission check or version check, no secret in a log or page, no user's text that becomes markup, and no test without an assertion.
`deadcode` finds nothing in these packages but `frontend.ListRoutes`, which a test uses.

## Fixed

| Fault | Test |
|---|---|
| A pooled request kept the buffers of an earlier one, up to 2 MiB each, outside the memory budget. 1,500 waiting searches so held 320 MB. Large buffers are now shared by size, and large batches have their own pool | `rest`: `TestCallInheritsNoLargeBuffer` |
| Nothing bounded the bytes of reads below 512 KiB that waited for the event loop, or that one iteration read itself: 169 MB in one profile. Each now has 1/64 of the budget, up to 32 MiB, and so have received frames | `node`: `TestWorkersStopReadingWhileTheirResultsFillTheInbox` |
| An attempt with another sender's request id joined that sender's pending write or scan, and took or renumbered its reply. Scans were joined across indices, so the earlier reviews were wrong that this needed the right to write. An attempt now joins only a request of its own sender | `replication`: `TestAttemptJoinsOnlyARequestOfItsOwnSender` |
| Nodes repeated a gateway's validation without the limit of 100 levels of nesting | `document`: `TestValidateWritesAcceptsExactlyTheLimitsOfTheAPI` |
| While the live heap exceeded the runtime's limit, every large read forced a collection | `resources`: `TestCollectionIsForcedOnlyAboveTheMemoryLimitAndAfterAllocations` |

The interval between forced collections is 1/64 of the limit in allocated bytes. An interval in time would not bound what is allocated meanwhile, which is their purpose.

## Concurrent large searches

1,500 connections to one of three nodes repeat a search by routing value for 100 documents of 4 KiB, for 10 s. Each node has four threads and a budget of 256 MiB.

| | That node's peak, MiB | The others' highest | Searches answered |
|---|---|---|---|
| Before, 7 runs | 780 to 956 | 1,042 | 900 to 2,000, and 5,300 to 7,500 got 429 |
| Now, 10 runs | 189 to 233 in eight; 277 and 284 | 204 | 3,600 to 10,000, and 450 to 2,300 got 503 |
| Not kept: a search above 128 KiB counts as a large read, 4 runs | 190 to 194 | 172 | 4,800 to 5,500 |
| Not kept: a forced collection after a point read of 256 KiB, 10 runs | 196 to 225 in eight; 298 and 318 | 212 | 3,500 to 9,700 |

So the node can still exceed its budget; one exploratory run reached 296 MiB. The excess is below the 64 MiB that 1,500 connections hold outside the budget, at the 45 KB of
`BenchmarkIdleConnections`. The manual said 29 KB. The lower threshold halves the best rate, and would also make long histories queue for the few large-read workers.

## Large reads by key

[An earlier change](loop-offload.md#large-reads-by-key) has removed the factor of three. Profiles of both commits show no further work: with four threads, 12 s gave 29,300 reads of 1 MiB against 24,300 on
`4e7be89`, and 13,400 reads of 20 times 100 KiB against 12,700. `BenchmarkLargeReadsByKey` with 16 clients and eight threads, in MB/s of alternating runs:

| `_mget` of | Budget | `4e7be89` | Now |
|---|---|---|---|
| One document of 1 MiB | 1 GiB | 1,456, 1,102, 671 | 947, 1,256, 1,263 |
| | 8 GiB | 1,082, 1,197, 1,649 | 1,972, 1,259, 1,203 |
| 20 of 100 KiB | 1 GiB | 1,908, 1,626, 2,630 | 1,981, 2,355, 2,406 |
| | 8 GiB | 2,116, 3,763, 3,038 | 2,161, 2,682, 2,791 |

An earlier series reached only 56 to 98% of `4e7be89`. It ran at a load average of 70 to 100, and only the new build had cgo.

## Left

- **A gateway can still falsify another sender's retry** on a shard that it may write. If it logs a write under that sender's request id, the retry reports `created` and stores nothing
  (reproduced in process). Log entries have no sender, so [a fix](gateway-grants.md#a-gateway-can-use-another-senders-request-id) needs a proof of the origin. A gateway also chooses its own id, so
  the check of the sender separates two gateways only while neither knows the other's.
- Under the searches above, primaries removed copies up to 11 times in a run, with and without the fixes, and a send queue sometimes overflowed. The probable cause is that replication
  waits behind up to 16 MiB of results on the same connection. Writes beside the searches all succeeded, but took up to 2.0 s, and 4.6 s before the fixes.
