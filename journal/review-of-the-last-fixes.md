# Review of the last fixes (model-labelled)

A model that wrote none of them read every commit after `714f834`, through `35c1d4e`, except generated code and the fixture's archive. For the deletions in repositories, the elections, the standby,
the detector, `verify` and the request ids, it also read the code around each diff. It found no way to lose an acknowledged write or to return a wrong document. Nobody else has read the fixes below.

## Fixed

| Commit | Fault | Fix | Test |
|---|---|---|---|
| `94c225b` | **A majority could stay without a leader.** Each granted pre-vote made its supporter yield for eight commits, and a candidate repeats its request every 5 ms. So a controller never campaigned while another, which could not win, kept asking | `a6a0f10`: until a leader's or a candidate's Raft request arrives, pre-votes make a controller yield at most a fifth of the time | `TestRepeatedPreVotesDoNotExtendTheYield` |
| `1f0d0d0` | One listing without the result of a policy's latest successful run would have deleted that backup as abandoned. It needs a stale or damaged repository, and was found by reading | `8d6ad11`: that run is never abandoned, as it never expires | `TestIsAbandonedRun` |
| `15f8b4e` | The manual still said that a promoted and fenced index must be deleted and restored | It names the command | |

The first was reproduced with five controllers in one process and commits of 5 ms. Two were stopped, one link between the others was broken, and a failover waited.
None of 8 runs had a leader after 20 s. With the fix, all 32 runs had one, and took at most 2.4 s including the start. Yielding only once per Raft request was rejected, because the election after a split vote needs it again.

That experiment is not in the suite. It broke the link by overriding a controller's address, which a leader then committed in about one run of ten, until the leader was made one of the stopped two.

## A failure of the log's crash test

`TestCrashAtEveryFileOperation` failed once with `-race` at `35c1d4e`, which made the recovery parallel. Both recoveries of that image had all 20 entries, but the following `Read` returned only the first 4.
About 60 further seeds' runs passed with that commit, and as many without it. Delays inside `Read` did not reproduce it either.

`TestReadContinuesAfterARecycledSegment` gets such a result every time, also with the sequential recovery: a segment is recycled between two files of one read, and the next read finds the repeated entries.
That is the probable cause. The crash test now continues a short read, and still requires every entry.

## Tried without a finding

| Suspicion | Trial | Result |
|---|---|---|
| `db04dec` shares buffers between bodies and responses, so a write that outlives its request could store other bytes | Three nodes and a gateway with `-race`; 45 s of `_bulk` and `_mget` of mixed sizes, with gzip, `pretty`, timeouts of 100 ms and pauses of a node | 204,986 writes acknowledged and 4,744 of unknown outcome. No wrong or missing document, no race, equal copies |
| `7019e6c` lets `verify` or `_forcemerge` hang on a moving shard | 13 of each during three drains | Every `verify` compared all 60 copies. Six merges reported an arriving copy, as designed |
| A cancelled planned move breaks the replicator | Two cancellations, and then a move | Equal exports, and an empty tail |
| `fa709cd` raised a test's election timeout to 2 s, which could hide a missing handover | The handover was disabled | The test fails, so it is as strict |
| The coordinator deletes the abandoned runs that the tests of `1f0d0d0` expect to list | 100 runs of each on two cores, at a load average above 50 | All passed |

## Left

All of these are from reading.

- An older complete snapshot of a policy counts as abandoned, and is deleted, if a listing lacks its result. It cannot be restored without that record, and the cleanup already relies on current listings.
- At the limit of slow nodes, the slowest suspect ends a probation, and a second suspect can get the free verdict in the same review.
- With the halved probe, the nodes of a rack that no peer misses have only 10 ms to answer. If none does, they are evicted with the rack until their next heartbeat.
- A copy that joins during `verify` is counted as not compared. Before, the shard was read again.
- `c7a20f2` searches the indices with a retention for each primary at every new state, and no longer only at a tick of the clock. With thousands of indices that may take milliseconds. It was not measured.

The rolling upgrade was checked only by reading: the new stored fields are behind cluster version 3, and `4e7be89` ignores the new field of a ping.
