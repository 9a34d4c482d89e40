# A test of the standby site

An independent, model-run test of the [standby](../standby.md). It read the code for ways to break the manual's promises, and tried them on real processes, with TLS where users matter.
Each find was repeated by a test that failed without its fix.

## Finds

| Find | Fix | Test |
|---|---|---|
| The source raised its retention while no replicator ran. The standby expired documents by the old one, and later reported `caught_up` without them | A standby's documents age only until a reading of its clock after which the source still had that retention. A client cannot shorten it | `TestStandbyKeepsDocumentsWhoseRetentionWasRaisedDuringAnOutage` |
| A user that was deleted within the lag could log in after `--recover-tail`, and the failback created it at the old site again. A replaced password stayed valid, and a new user was missing | The recovery merges the users. Each has a creation version, which tells a new one from one that the new site has deleted | `TestTailIncludesTheUnsentChangesOfUsers` |
| A replicator of the other direction returned such a user as soon as the standby was promoted | Users keep their owner while its tail is pending, which prevents only their creation there | `TestReplicatorOfTheOtherDirectionDoesNotRestoreARevokedUser` |
| A failback kept a revoked user that had been stored again unchanged, or copied by the replicator of another index | Every index of a source records the last copy of the users | `TestFailbackRevokesUsersThatWereRepeatedOrCopiedWithAnotherIndex` |
| The lag stayed low while users and settings could not be read, and a standby without any user could be promoted | The lag includes them, and `caught_up` needs their first copy. They are polled every 200 ms instead of 500 | `TestStandbyLagIncludesItsMetadata` |
| A standby from a snapshot of a blocked source refused every write after its promotion | A promotion removes the block | `TestPromotionRemovesTheWriteBlockOfARestoredSnapshot` |

**Without a find**, in one or two runs each: `_forcemerge` at both sites, a tombstone retention of 5 s, changes of `index.indexed_fields`, `index.version_time_unit`, changes of the standby's mappings, a template at the
standby, a tail into a blocked index, 30 creations and deletions of users with replicators in both directions, status through a gateway without the grant, release 0.4.0 at either end, the status page in Chromium,
and an old disk with `accept-data-loss` at either site.

Templates stay each site's own. A replicator copies one index with all that a template gave it, and a template has no owner that could decide between two clusters.

## Catching up

`BenchmarkCatchUp` with `-load-fraction 0.82 -phase 8s`, three alternating runs on 32 idle cores, with two catch-ups each:

| | Writes/s |
|---|---|
| `6b8c437`, which has the feed's own workers | 57,000, and the run then reached its limit of 58 s; 100,000, 95,000; 92,000, 100,000 |
| `28c7a49`, with the next two changes | 102,000, 101,000; 101,000, 107,000; 102,000, 103,000 |

The rate includes the replicator's start and the wait for a lag below a second, which are a large part of the 6 s. Why the first run was slow is unknown.
A profile shows about 10 µs per change for the source's read of the log, and as much for the standby's parser. So a page's latency is the limit, not the CPU.

- **Linux cuts a read-ahead request to the device's limit**, 8 MiB here. The log's one request for a whole range covered only its start, and the other records were read one at a time. It now prefetches each.
- A range had one page in progress, and read its caught-up shards from disk while another had a backlog. Backlogs now run in groups of 8 shards, with 24 pages in progress. This was not measured by itself.

| A model of the log: thousands of records/s, 8 threads, three runs on a busy disk | 125 of 375 shards | 10 of 375 shards |
|---|---|---|
| One request for the range | 132, 151, 170 | 57, 59, 44 |
| One per record (chosen) | 174, 231, 227 | 114, 126, 105 |
| 64 KiB around each record, which reads 7 times the bytes for few shards | 249, 298, 269 | 38, 37, 40 |

**A mistake:** the groups first left the followed shards a timeout of 2 s. With a log of 64 MiB on overloaded cores, their reads waited behind those of the groups, and the catch-up had not ended after 46 s.
They now have the long timeout during any catch-up, and one run with those settings caught up in 12 and 14 s. With three such benchmarks at once on the same overloaded cores, neither the old code nor the new
reached a lag of a second in 48 s: it was 2.2 s for the old, 5.2 s with the mistake, and 2.5 s without it. A catch-up from beyond the log was not measured at the slice's load.

With a memory budget of 128 MiB at both sites, more pages get a 429: 231 instead of 99, and 240,000 documents took 27 s instead of 22, in one run each. None of 760 writes to the source was refused.

## Second reading

| Test | Verdict |
|---|---|
| The checker expects a conflict where it expected the higher version | As strict. It requires the later write to stay, and the other to be listed |
| It accepts a higher external version that follows the tail | Right: it applies only to a write during the recovery, which may follow the merged one |
| The test of disk images also restores the controller | It had lost the case of the node alone, which `TestStandbyStopsAfterTheSourceAcceptsTheLossOfAnOldDisk` restores |
| `TestUsersAndSettingsFollowAFailoverAndAFailback` | It fails for each of three mutations: no deletion, no replacement and no takeover at a failback |

## Second reading of the tail's merge of users

Another model-run reader found no race. Each command is conditional on the users that it changes and on earlier replicated metadata, and all indices of a source share the copied version.
`TestPlanUserTailKeepsTheNewSitesChanges` now checks eight combinations of changes at the two sites. It suspected two bugs, which were [reproduced and fixed](../bugs/tail-restores-deleted-user.md).
