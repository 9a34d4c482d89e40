# A test of resumable rebuilds and of the early election

This is an independent, model-run test of [rebuilds](../rebuilds.md) and of [the withdrawal of pre-votes](../early-election-with-six-controllers.md).
It used real processes on a busy machine, and each figure is from one run. The cases that kept their documents ended with `syncset verify` and a read of every id. None lost a write or gave a wrong answer.

## Finds

| Find | Outcome |
|---|---|
| A staged table with trailing bytes passed its hash check and was installed. The new copy was then damaged, and was rebuilt again | Fixed: the file must have the table's size. `TestStagedTableWithTrailingBytesIsSentAgain` |
| `_forcemerge` took 30 s after a returning copy had been replaced, because the log stayed pinned for its old id | Fixed: a copy that is no longer listed loses its pin. The request now takes 7 s, most of which is the check before the old copy's deletion. `TestLogErasureWaitsOnlyUntilTheFollowerIsReplaced` |
| With many overwrites, a rebuild sends more than its goal allows | [Fixed, except after a purge](../bugs/cleaned-partitions-are-sent-again.md) |

## Bytes sent

The documents had 8 KB of random text, and `--min-partition-size` was 8 MiB. The returning node missed 3,200 writes, which are 8% of the documents, and the log was trimmed.

| Case | Copy, MB | Sent, in % of the copy | Goal, % |
|---|---|---|---|
| Return, only new documents | 316 | 12 | 30 |
| Return, 30% uniform overwrites | 364 | 37 | 30 |
| Return, 60% uniform overwrites | 357 | 68 | 30 |
| Return, 50% overwrites of the latest 2,000 documents | 356 | 34 | 30 |
| Return, only new documents, default partition size of 1 GiB | 316 | 100, because no partition is closed | 30 |
| Target killed at 80% | 290 | 101.4 | 110 |
| Primary killed at 80% | 290 | 100.5 | 110 |
| Primary killed at 80%, 30% uniform overwrites | 237 | 122 | 110 |

## What held

These copies had 25 to 80 MB.

- **Corruption.** Staged and linked tables were overwritten, truncated, extended and deleted, also in a loop with 18 kills of the target or the primary within 40 ms of the first staged file.
  Each bad table costs one attempt. A corrupted file that two copies shared, and a sender with corrupted tables, were reported as damaged and rebuilt.
  Deleting verified staged files under the running node made the sender transmit 3.7 times the copy before it succeeded.
- **Erasure.** No node's files had the deleted text after a `_forcemerge` without failures. The cases were a delete before the node's return, during the transfer, with a kill, and after the installation, and the deletion of the index with and without a kill.
- **Other states.** The rebuild finished with an old image of the node, beside a log copy, and under a retention of 24 s with eight kills, after which every document expired.
  It also finished beside the kept copies of `accept-data-loss`, which `salvage` could still read. Those had cleaned their partitions, so few files were shared.
- **Full disks.** A disk that filled during the transfer lost its staged tables, and the rebuild finished once there was space. With too little room for two copies, 1.8 times the copy was sent.
- **Releases.** Rebuilds between 0.4.0 and this release worked in both directions, also with a change of the binary while tables were staged. So did restores with two corrupted staged tables.

A retention that was shortened from 1 h to 25 s expired a quarter of the documents during a transfer, in steps smaller than a partition, while the target was killed five times. The copies matched.

Power loss and slow disks were not tested.

## The early election

- **Two winners** are possible by reading. A withdrawal does not name its attempt, so a late one can release the grant of the same candidate's next attempt. That costs at most a split Raft vote.
  A model ran `collectGrants` and `grantPreVote` on a virtual clock, with 3, 5 and 6 voters, round trips of 1, 4 and 20 ms between zones, and a voter that always refuses. None of its 7,200 runs had two winners.
- **A near refusal** ends an attempt before distant grants arrive. In the model this raised the 95th percentile at 4 ms from about 20 ms to up to 64 ms with five or six voters. No case had more runs without a winner than before.
  With a silent zone of six voters, those fell from 121 of 200 to 0 at 1 ms, and from 200 to 65 at 20 ms.
- **Leaks.** Each call to a silent peer ends with its timeout, normally 1 s, and at most four connections per peer stay idle. With six controllers, the open files rose from about 30 to at most 73, and settled at 41 to 54. 0.4.0 also reached 73.
- **Slow disks**, by reading. A grant that fails with `errTimeoutTooShort` is not withdrawn, and expires as it did before.
- **Real processes.** The leader's zone and a primary were paused together. The first write then took 154 to 294 ms with 3, 5 and 6 controllers, also with three voters of 0.4.0. With only 0.4.0 it took 823 ms.
  Losses 14 s apart took 158 to 235 ms. Losses 1.5 s apart took up to 1.7 s in both releases, probably because the resumed followers count their pause as jitter.

## Second reading of changed tests

- `findStagedFile` is as strict as before. It now also anchors the copy's id.
- The row of `TestPartitionsCloseAsTheShardGrows` went from 1,000 documents to 700. That follows the intended change, but it left the bound for an index with a retention untested, and hid the cost:
  without a retention, the open partition has 20% of 1,000 documents, where at most 13% was allowed. The old row is back for an index with a retention, and a new row bounds that cost.
