# Third test of the data plane's fixes

A model-run test of 33 minutes, including the three fixes below, on four busy cores. It covered the relay of slow links, abandoned changes, the five fixes of
[the second test of requests](request-fixes-second-test.md), and three leads of [the second test](data-plane-fixes-second-test.md).

## Finds

All four are unreleased regressions, and none loses data.

| Bug | State |
|---|---|
| [Several slow links were not relayed](../bugs/several-slow-links-are-not-relayed.md) | Fixed, except for one run without enough CPU |
| [Stored conflicts displaced the request history](../bugs/conflicts-displace-request-history.md) | Fixed |
| [A pause during a TLS handshake refused a later request](../bugs/handshake-pause-refuses-later-request.md) | Fixed |
| [Slow barriers stop expiry](../bugs/slow-barrier-stops-expiry.md) | Open |

## Recorded clients

The checker covers durability and agreement of the copies, linearizability of each key, versions and conditions, at most one application, the truth of "not applied", item order, atomic groups,
searches over patterns, counts, scrolls, and the feed's order and completeness. Six runs also checked expiry online, and one more did so with purges. Every run ended with a passing `verify`.

| Run | Build | Faults | Requests | Reports |
|---|---|---|---|---|
| Upgrades and rollbacks with `99148f8`, then a finalization | `8406e82` | 86 | 92,870 | Two of item order |
| TLS | `8406e82` | 40 | 39,440 | None |
| Rebuilds and short logs | With the fix of the history | 70 | 91,888 | None |
| The upgrade with TLS | `435a0ae` | 63 | 77,989 | None |
| Documents of up to 3 MB, `--memory-budget 64MiB` | `33aa930` | 60 | 12,502 | One absent key, and two 413s |
| Rebuilds and short logs | `14df940` | 96 | 108,350 | None |
| Power cuts | `14df940` | 44 | 35,746 | None |
| The upgrade with TLS | `14df940` | 97 | 116,911 | Two of item order |
| Forced versions, purges and feed mirrors, with TLS | `14df940` | 33 | 6,954 | None |

- The reports of item order match [a bug of `99148f8`](../bugs/retry-reorders-bulk-items.md). All arose while at least half of the nodes ran that release, and none after a finalization. I did not identify their primaries.
- The absent key's last write was a delete with a 500, just before the scrolls that missed it. The checker needs a tombstone from the feed to place such a delete, and the consumer was behind.
- The 413s are the documented limit of one request's memory, which the checker does not expect.

Backups and `recover-cluster` were not recorded.

## Without a find

- One slow link in either or both directions, between a gateway and a node or between two nodes: no failed request, as on `83201bd`.
- Large updates under pauses and kills: each of 877 with 200 was stored once, and none of 147 with 429.
- Nine redirections of `export --output`, and the scripts of the five request fixes.

## Changed tests (model-labelled)

| Change | Verdict |
|---|---|
| `TestArrivingFrameKeepsTheDirectPathUnlessARelayIsFaster` | As strict. It fails if progress does not end the silence, if the factor is 3, or if the path never changes. It had no second slow link |
| The audit creates no index before `recover-cluster` | Sound: it now accepts no risk at all. The old workload remains as `recover-cluster-during-creation`, which no test in CI selects by name |
| The audit's wait for health suspends creations after 10 s | Slightly looser. It would miss a recovery that only creations starve, and it does not report the suspension. The conditions for health and the checks of the record are unchanged |
| The endpoint test's `--failure-timeout=1m` | Sound: it injects no fault, and no assertion changed. It no longer notices a request that stalls a node's heartbeats |

## Leads

- A relay whose own link is slow but idle can still be measured first, which delays the next measurement by about 4 s. This was only read.
- A sender's own bulks of conflicts still make its older, unlogged requests unknown after 2 to 4 s.
