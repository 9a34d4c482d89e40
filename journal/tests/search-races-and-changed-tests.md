# A test of the search path under the race detector, and a second reading of the changed tests

A model that wrote none of the changes tested them on four cores of a machine with a load average of 45 to 150. This review is model-labelled.
It found no data race, wrong answer or loss. Only the test of the suspended elections is committed; the other programs were temporary.

## The search path

The subjects were `f01a71a3`, `e4e99d9d`, `c7f248f8` and `c5da5c66`. Every server was built with `-race`.
Five clients each wrote their own keys in 24 shards on four nodes, and then compared a search's hits, order and total with their model.
Meanwhile other clients changed the secondary indexes and the replica count, force-merged, erased, and deleted indices during their searches. A node was killed or stopped every 35 s.

| Run | Result |
|---|---|
| Parallel indexers from the first byte, 4 open tables per node and early merges, for 200 s and 150 s | 12,255 exact searches. The second run checked the deleted indices too: 278 exact counts, and otherwise only 404 and 503 |
| The default tuning with documents of 40 KB, for 120 s | 398 exact searches. Two sampled nodes stayed below 135 goroutines, 191 descriptors and 320 MB of heap |
| The audit with those indexers and merges, seed 31, and `indexed-fields,forcemerge,empty-disk,replica-count,drain` | 26,324 operations, and no violation |
| The engine's history test for 60 s from seed 9100, without `-race` | It passes |
| A control without `viewMutex` in `OpenView` | 269 reports of races in 15 s |

An earlier audit run had no violation, but never became healthy, because the status rightly reported our limit of 4 open tables.

`c7f248f8` changes a plan only for a partition whose stored size is zero, and no stored run lacks tables. An indexer that is canceled leaves its buffer's postings unchanged.
Every failed force merge named a reason (`b4f048cd`). `e5e05530` and `01639eb4` were only read.

## A slow node during a shortage of CPU time

For `fc221809`, the model of its test ran for 600 s with three seeds. One node stayed slow throughout. Before that commit it stayed excluded in every case.

| Mean common delay | The node's extra delay | Constant shortage | Shortage in every second period of 35 s |
|---|---|---|---|
| 5 ms | 50 ms or more | Stays excluded | Stays excluded |
| 25 ms | 50 ms | Returns in one run | Returns in one run, and is excluded again |
| 25 ms | 150 ms or more | Stays excluded | Stays excluded |
| 100 ms | 50 ms | Returns once | Returns and is excluded again three times per run |
| 100 ms | 150 ms | Returns once | The same, 1.3 times per run |
| 100 ms | 500 ms | Stays excluded | Stays excluded |

So a node does not flap within one shortage, but can return once in each. That costs only latency.

## The changed tests

This covers the changes to existing tests and their helpers from `7cbba80c` to `f65cec1f`.

| Commit | As strict? | Evidence |
|---|---|---|
| `f2c6a812`, slow voter | Yes | It observes the won term in 4 of 4 runs, and fails 3 of 3 without `checkPreVote`. It checks nothing only if the leader changes just before the observers are registered |
| `979763b3`, takeover | Yes, but it was already weak | Without `suspendElections` it passes 9 of 9 runs, and 6 of 6 with the old timeout. `TestLeaderSuspendsTheElectionsOfEveryVoter` now fails then |
| `076b5322`, resumed rebuild | Looser by the bytes that were sent but not staged: 0.4% of the copy here, at most a third | It fails if a restart discards the staged files, with 170% sent |
| `c0eba98e`, runbook | Looser only during a shortage of CPU time | It failed here without verdicts in the server |
| `476c2b2c`, `8a543959`, slow-node scenarios | Looser only during a shortage, which counts at any time of the scenario | None of the three saw one here, so all checks ran |
| `7c5fe5f9`, `6cdc7c3f`, log copies | No. A larger retention avoids [an open bug](../bugs/fetched-log-is-trimmed-before-promotion.md) | That bug has a script. Its fix should remove the flag from `replaceSurvivor` |
| `2108a8fd`, upgrade | Slightly looser: a paused gateway may be named by its host | The refusal is still required |
| `0bbd782e`, `703e4984`, `eaa5c26f` | Yes | They add waits, or move tests to the long suite, which CI runs |
| `58d6c81e`, histories | Yes | The limits are now in bytes, and lower. They count only whole blocks, but a new test measures the heap |
| `da12d582`, returning node | Yes | The deleted test's successor keeps its limit, and also bounds the reads |
| `b4f048cd`, force merge | Yes | It still compares the exact counts and reasons |
| The others | Yes | They add cases or checks, or share helpers |

## Not covered

- Failing or hung disks, corrupted tables and scrolls beside the parallel indexers, except for the audit's scrolls.
- Copies of more than a few hundred MB, and the time until garbage is merged on real processes.
- The call of `suspendElections` in a handover. A test that requires it would fail whenever a pause lets the slow controller win an ordinary election.
- `fc221809` on real processes.
