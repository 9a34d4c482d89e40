# The standby site

## Problem

Scanners drop a scan once it is acknowledged. In a trial, the loss of a site took 2,958 of 13,529 acknowledged scans, with a snapshot every 20 s.

Commit `79917b8`, which was never released, had a replicator of the change feed. Its journal (`git show 79917b8:journal/standby-position.md`, and `standby-api.md`, `standby-replicator.md` and
`review-of-the-standby.md` there) has the options for what stayed: a page is an atomic group that ends with the position, a promotion takes two commits, and the lag is measured on the primary's clock.
That code had five faults.

| Fault | Fix | Test |
|---|---|---|
| After the source returned to disk images, the standby mixed two histories | The position has the source's term with its whole id, and each page of the feed has the lineage. The cursor's own 16 bits would miss one fork in 65,536 | `TestStandbyStopsAfterTheWholeSourceReturnsToDiskImages`. The model gives all terms one fingerprint |
| `--recover-tail` overwrote a later write, because the higher version won | The tail is an import of salvaged lines, and no version decides | `TestStandbyRecoversEachKeysLastUnsentChange` |
| A document of 15 MiB got a 413 on a budget of 128 MiB | A page may overdraw the budget, as a read of one document may | `TestStandbyCopiesTheLargestDocumentsOnASmallMemoryBudget` |
| The routes read the body before authorization | They authorize the URL | `TestRoutesAuthorizeBeforeTheyReadTheBody` |
| Users and settings were not replicated | See below | `TestUsersAndSettingsFollowAFailoverAndAFailback` |

## Decisions

Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| How a merge knows that a record was replicated | The shard's position is the origin of every record before it. Pages cost nothing more, and a salvage of the old site's disks merges too | An origin in each record, which has 40 to 350 bytes. A condition and a route of the tail's own, as before: they had their own rules, and the wrong one |
| A state that both sites have written | A conflict, which `import --prefer-higher-version` resolves | A prefix of ids for which the higher version wins. It undid forced versions |
| The fence of a mode | That of write blocks, followed by a plain read | A read that waits for a state version, which needed state in each primary |
| The order of metadata | The standby refuses a read that began before its latest change of metadata | The source's state version, which a recovery can lower. A digest of the standby's users, which returns to an earlier value after a creation and a deletion |
| Whose users they are | Each replicated user names its owner | A mirror of all users, with which a wrong `--to` would delete a cluster's users, and two clusters that follow each other would restore each other's deleted ones |
| A user that is revoked during a failover | The first copy back takes over the old site's users that are unchanged since the last copy from it | Tombstones of users. Taking over all, which deletes the users that the old site has got since |
| Where metadata travels | A second loop that polls two digests every 500 ms | The feed, which is per shard, and readable with `read` |

## What the tests found

- The model has 1,500 seeds, and reports no violation. It detects all 14 mutations of `tests/mutation/standby_test.go`. It has one shard per site and no failover of the standby, which `tests/standby` covers on real processes.
  The simulator of `tests/simulation` has no standby.
- By reading: a source can shorten the retention of a protected index in three requests. A standby that saw only the result refused it forever. It now turns the protection off first.
- The check of `79917b8` expected the higher version to win in a tail. It now expects every later write to stay, and the other to be listed. It also fails if a reported lag is too low, which it only printed.
- The test of disk images had restored only a node, which the control plane now detects. It restores the controller too.

## Measurements

[The figures](benchmarks-before-0.5.0.md#standby-site) are from `BenchmarkSlice`. A probe writes 50 documents/s, and polls the standby every 20 ms from each acknowledgement. The proxy delays bytes, and has no congestion window.
The load has about 5,000 reads/s instead of the slice's 12,500. After `--recover-tail`, both completed runs had every probe and the expected number of documents, without a conflict.

| Source CPU per write, µs, in the order of the phases | Without | With | Without | With |
|---|---|---|---|---|
| Run 2 | 194 | 193 | 181 | 240 |
| Run 3 | 194 | 197 | 184 | 232 |

The first pair differs by 0 to 2%, and the second by 27 to 32%. The standby's CPU time also rose by 45% in the last phase, at the same rate of writes, so merges have probably begun at both sites by then.
That was not confirmed, so the result is the mean. In a catch-up without load, the source spent 12 to 27 µs per change.

**Wrong guess:** that a catch-up is limited by the CPU. It reached 59,000 to 74,000 writes/s with half of the cores idle, and in run 1 it did not end, while the source also removed copies of one node.
A shard's entries are scattered over the node's log, which bypasses the page cache, and each node read them on its two scan workers. That is the probable cause of both.

| Copying 300,000 documents, on 8 cores of a busy machine, without load or delay | Seconds, with the replicator's start |
|---|---|
| Two scan workers | 6.6, 8.1, 7.2 |
| Up to eight workers of their own for the feed's reads of the log (`2140275`, kept) | 6.2, 5.5, 6.0 |
| A window in key order wherever one page holds the backlog | 5.4 against 7.1, in one run. Not kept, because on a full node it may scan merged tables, which was not measured |

## The source's CPU time, and a catch-up from beyond the log

**The earlier 13.7 to 15.4% had a bias.** Each phase with the replicator followed its phase without it, while flushes and merges began. `BenchmarkSourceCost` starts and ends with the replicator,
and compares each outage with both neighbors. The replicator and the feed did not change, so any difference is one of measurement.

| Run | Seconds that the cores waited for their host | Source's writes/s per phase | µs per write: with, without, with, and so on | Added | Lag, worst p99 |
|---|---|---|---|---|---|
| 1 | 135 | 37,000 to 65,000 | 243, 234, 161, 203, 196, 225, 207 | -12.0% | 2.5 s |
| 2 | 108 | 41,000 to 68,000 | 253, 227, 182, 190, 187, 214, 191 | -6.5% | 2.2 s |
| 3 | 38 | 43,000 to 45,000 | 246, 225, 237, 228, 236, 219, 230 | 5.8% | 0.36 s |

In runs 1 and 2 the source fell behind its load, with and without the replicator, and a backlog makes batches larger and writes cheaper. So only run 3 measures the cost. Its phases last 3 s, and a primary keeps entries for a consumer for 5 s, so that cost is in both sides.
A profile of one node agrees with a small cost in all three runs: the feed's handler, its reads and the log's reads had 0.8 to 2.2% of the samples, to which TLS and the collector add.

`BenchmarkCatchUpBeyondLog` checks that six shards answer in key order before it starts the replicator.

| Run | Seconds that the cores waited | Writes/s after an outage of 10 s | Cores: source, standby |
|---|---|---|---|
| 1 | 241 | The run reached its limit of 65 s, about 45 s into the catch-up. The source had a backlog before it. The cause is unknown | |
| 2 | 119 | 75,000 | 9.2, 5.0 |
| 3 | 48 | 94,000 | 10.3, 5.8 |

The rate includes about a second for the replicator's start. On four cores, a page took 0.3 to 2.3 s to fetch and up to 10 s to apply, so the standby's write path is the limit there, not the source's scan.
In its profile, a third of the event loop's time went to growing the log's pending buffer, and 18% of the node's to parsing pages. The buffer doubles since `b3b5935`, after which the catch-up was not measured.

## Three more runs

These are of `6f0160c9`. The phase without the replicator now starts 5 s after its end, so each outage lasts 10 s.

| Run | Seconds that the cores waited | µs per write: with, without, with | Lag, p99 | Catch-up from the log, writes/s | From beyond it |
|---|---|---|---|---|---|
| 1 | 79 | 256, 254, and then the limit of 65 s | 2.0 s | **59,000** | Not started: one shard was still in the log |
| 2 | 5 | 249, 234, 204 | 0.32, 0.60 s | **84,000** | 105,000 |
| 3 | 3 | 253, 229, 222 | 0.32, 0.29 s | 100,000 | 110,000 |

The phases with the replicator differ by up to 20%, so the added -3.0% and 3.8% are rough. Against only the earlier phase, they would be 6.6% and 10.5%.

**Why a catch-up had not ended in 45 s.** The benchmark waits for a lag below 1 s, which saturated cores do not reach even without a backlog. On four saturated cores, the lag fell to 5.9 s within 8 s, and then stayed at 2 to 5 s until the limit.
At that load its p99 was 2 s before any outage, and at 40% of it the catch-up took 3.3 s. The unfinished run had lost four cores, and its lag had reached 2.5 s, so this is the probable cause. It printed no progress, as the benchmark now does.

## Limits

[Later changes](standby-procedures.md) concern the planned move, the tail and aliases.

- A replicator that cannot store users and settings exits. The lag ignores a conflict of aliases. [A later test](tests/standby.md) changed the lag, expiry, the tail of users and the catch-up.
- A user that is deleted at the source before the first copy stays on a standby that had restored it from a snapshot, so the manual restores no users.
- A change that the promoted site refuses, such as a document beyond its memory budget, is saved among the conflicts.
