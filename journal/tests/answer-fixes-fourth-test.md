# Fourth test of the fixes of answers

A model-run test of 35 minutes on a busy machine, including the four fixes below.

## Finds

All six are unreleased.

| Bug | State |
|---|---|
| [A 100 Continue hid a pause, so a deleted document returned](../bugs/expect-continue-hides-pause.md) | Regression, fixed |
| [A shard held its requests without end over a very slow link](../bugs/slow-barrier-holds-requests.md) | Regression, fixed |
| [Long targets took memory outside their budget](../bugs/refused-long-targets-exceed-budget.md) | Regression, fixed |
| [A deleted user received later documents in a streamed page](../bugs/streamed-page-outlasts-revocation.md) | Regression, fixed |
| [`elasticdump --support-big-int` runs out of memory](../bugs/elasticdump-big-int-runs-out-of-memory.md) | Regression, open |
| [The removal of a grant can be refused](../bugs/shortened-shared-grants-refused.md) | Open |

## What held

| Area | Test | Result |
|---|---|---|
| "Not applied" | 120 clients updated four documents of 3 MiB for 390 s, with timeouts from 300 ms and 43 kills, stops and pauses | None of 4,690 writes with 429 or 503 was stored. All 14,392 acknowledged ones were, and the versions show no repetition. About half got 500 |
| Recorded clients | TLS, retention and 43 rounds of faults | 197,196 requests, no violation |
| Framing | 30,000 requests with long targets, pipelining, random cuts, chunked bodies and bodies like request lines, with and without TLS, at a node and a gateway | Every response matched its request |
| Streamed pages | Scrolls in key and id order during kills and pauses. elasticdump behind a proxy that cut a page | 12 cut pages were visibly incomplete, and 7 scrolls finished, all exact. elasticdump still wrote every document once |
| Expiry | 30 removals of a retention around the expiry, with replies from the leader 3.5 s late | No document vanished after a read that followed the removal. The longest read took 2.4 s |
| Shared grants | 5,000 changing users with 13 similar lists: a mixed cluster with `99148f8`, a rollback, the finalization, a restart of every process, emptied controllers, `recover-cluster`, a gateway, and a restore into a new cluster | Every list, and every sampled login and permission, was right |
| Limit of a result | Sources of 16 MiB beside 10,000 long keys, in a mixed cluster | As documented |
| The consumer | Behind nginx with a limit of 1 MiB | It copied 395 documents, and listed the 5 larger ones |

Nine earlier scripts of these areas pass, as do the new tests with the race detector.

## Changed tests (model-labelled)

| Test | Verdict |
|---|---|
| `TestLongScrollIDIsCompressedAfterFinalization` | The 431 that it expected was the bug. The id's length shows the compression as strictly |
| `TestExpiryNeedsARecentlyConfirmedRetention` | The same assertions. The added sync weakens none |
| `TestRestoredMinimumReturnsThroughANodeOfThePreviousRelease` | The same steps and assertions |

## Leads

- A new leader also raises a restored minimum that was explicitly set to 2 through a node and a leader of `99148f8`. This was seen once; the stored settings equal those of an omitted raise.
- [Fixed](../bugs/long-target-gets-431-under-load.md): a long target that found its budget taken got 431, which clients do not retry. With 256 MiB, four concurrent ids of 4 MB mostly did.
- By reading, a forged scroll id can hold a parameter with millions of commas, which is split outside the budget.
- By reading, `GET /_syncset/users` gets 413 once shared lists expand beyond the memory of one request.
