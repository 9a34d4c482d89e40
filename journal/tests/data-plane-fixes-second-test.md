# Second test of the data plane's fixes

A model-run test of about 33 minutes, including the two fixes below. It covered connection probes, late replies, abandoned changes, stored results, confirmed expiries, the log's filler, kept ages,
the probe of resent entries, and the ping after a failed transfer. The last two were only read and included in the random runs. The machine was overloaded, except for the throughput comparison.

## Finds

- [A slow link was no longer replaced by a relay](../bugs/slow-link-is-not-relayed.md): a regression, fixed.
- [An abandoned change was still applied if it was large or pipelined](../bugs/abandoned-large-change-applied.md): a gap, fixed.

## What else was tried

| Test | Result |
|---|---|
| Recorded load with 88 faults, upgrades and rollbacks with `99148f8`, and a finalization | No violation in 273,000 requests |
| The same with 57 power cuts of nodes, racks or all processes, and recycled segments of 1 MiB | No violation in 181,000 requests |
| 44 faults with a retention of 12 s | No early expiry or wrong answer. The run had no final read: it emptied one of three controllers while another had restarted, which needs an operator |
| `syncset chaos` for 150 s, 3,000 simulator seeds, and 11 scripts of earlier bugs | Passed |
| Ten scenarios on nine nodes, beside `83201bd` | No errors; the longest waits differ by at most 55 ms |
| An idle machine, three runs each: `83201bd`, and after both fixes | 87,500 to 98,200 and 88,500 to 99,800 requests per second. `rack-silent` with 3,000 shards: 134 to 149 ms, and 143 to 148 ms |
| 75 kills with `log.synced` deleted, on segments that both releases had written | No false damage |
| A retention removed before and after the finalization, removed six times, and set again longer | None of 15 documents expired before its retention, leaving out the time without one. `99148f8` documents that rule too |
| TLS with idle connections, slow uploads, `100-continue`, pipelining behind a slow read, and a first login with `timeout=100ms` | No false 503 |

## Changed tests (model-labelled)

| Change | Verdict |
|---|---|
| `hazard_11_clocks` expects "unavailable" | Stricter: the write must now never be applied |
| Holds let connection probes pass | Sound: a hold would otherwise catch the probe instead of the request. No scenario can delay a probe now |
| `retention_set_again` starts unfinalized; the checker subtracts a pause | The old checker required a reset that no document promises. The new one still forbids an expiry before the documented age |
| Disk faults skip the filler | As strict: without it, most bit flips would hit unused space |

## Leads

- With 12% loss between a gateway and one node, the p99 of large reads was 0.6 and 1.6 s, against 0.3 and 0.4 s on `83201bd`. A frame that progresses between retransmissions probably delays the search for a relay.
- Stored results count toward the request history, which is outside the memory budget. Bulks of 20,000 conflicts and 60 writes raised a node's peak from 55 to 135 MB, within its budget of 256 MiB.
  One such bulk also displaces the 1,024 records that a new copy receives, so a retry there could get 500.
- A pause during a TLS handshake could count toward the connection's first request, if the client sends that much later. Its 503 would be true, but needless. This was only read.
- A barrier that always takes over 1.2 s would stop all expiry. This was only read.
