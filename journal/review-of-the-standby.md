# Review of the standby (model-labelled)

This review read the Go and proto diffs of the standby site, from 59e8476 through 6948078. They showed no overwritten write, missing authorization or missing version gate.
The table also has the faults that were found while fixing its findings.

## Fixed

| Fault | Fix | Test |
|---|---|---|
| A fenced old site purged its unsent deletions | A standby shard with writes of its own, or of a promoted index, purges nothing | `TestTombstonesStayWhileATailMayNeedThem` |
| `--recover-tail` closed the tail and exited with 0 after a 410 | It copies the rest, fails, and leaves the tail pending | `TestStandbyReportsAPurgeAndRecoversTheOtherChanges` |
| Its check for a purge was one page per range, so it missed the shards that did not fit, without a message | After the copy, each shard must accept the target's cursor | The same |
| An unavailable shard had a lag of zero. One that was never complete counted from the index's creation, also after the restore of an old snapshot | Both report 10^12 ms | `TestStandbyLagIsNotUnderstated` |
| A fast clock hid the lag, which also omitted a page's transit | See below | `TestCompletenessFollowsThePrimaryClock` |
| A primary that was unreachable during a successful promotion could commit pages afterwards | The request gets a 500 until every shard has confirmed. The others take writes meanwhile | `TestPromotionSucceedsOnlyOnceEveryShardConfirmsIt` |
| `was_standby` was true for a promoted and fenced index, so a failback from its snapshot was `unrelated` | It is false after any promotion | `TestStandbySnapshotKeepsItsPositionOnlyUntilThePromotion` |
| Such an index could never take writes again | `allow_incomplete` resumes them | `TestPromotedAndFencedIndexCanResumeWrites` |
| Refused client writes degraded the standby's health | They count as neither failed nor succeeded | `TestWriteThatAStandbyRefusesIsNoFailedOperation` |
| `promote-standby` did not show the lag | It prints it | |
| Three copies of a cursor's text encoding and of the parser of shard ranges; a needless comparison without line breaks | One copy each, in `protocol` | |

New tests also cover a page for an unrelated shard, the fence under concurrent writes, the refusals before cluster version 3, and the expiry of a promotion's fence.

Confirming each page with the control plane would stop an isolated primary sooner. It was rejected, because replication would then stop whenever the standby has no leader.

## The lag's clock

| Option | Verdict |
|---|---|
| An age, subtracted from the serving process's wall clock | The first design. It omits the transit, and depends on two wall clocks |
| The replicator's wall clock | Not built: it depends on a third |
| The primary's clock. Each response has a reading, to which the replicator adds its own elapsed time | Chosen. It overstates by the commit and the response's transit |
| The same with the data plane's `now` | Built first, and wrong: that clock skips stalls above 100 ms |
| An unknown lag after each change of the primary | Not built: a restart during an outage would erase the age of the data. The new primary uses the stored Unix time instead |

`tests/standby` still reported lags up to 2.8 s too low afterwards. All 29 such samples of one run were an error of the checker, which took the deletion of an absent key for a missing write.
The earlier 450 ms may have had that cause too. With the corrected checker, no lag was too low in 12 cycles with seed 2, three of them under `chaos`.

## Size

These are added minus deleted lines of Go and proto in `internal` and `cmd`, without tests and generated files, summed over the feature's commits. The goal of under 2,000 is missed.

| | All lines | Without blank and comment lines |
|---|---|---|
| At the review | 2,098 | 1,761 |
| The fixes | +101 | +75 |
| Removed duplication | -36 | -32 |
| At 15f8b4e | 2,163 | 1,804 |

## Left

- A deletion that was purged before the fence is reported, and cannot be recovered.
- Between a change of the primary and its first complete page, a wrong wall clock can lower the lag, but not below that primary's age.
- A shard of a restored standby has no position of its own until its first page. A standby restored from a snapshot of that period refuses its replicator, and loses nothing. This was found by reading.
- A shard that is lost for good keeps `promote-standby` failing until its loss is accepted, although the index is promoted.

## Not read by the review

The code around the diffs, including the feed's cursor rules on which `getStandbyState` depends; the simulation, the independent check, the engine's position test, the alert rules and the docs.
