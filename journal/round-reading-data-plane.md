# The round's last reading of the data plane and storage

A model-labelled review of the engine, the log, the node and replication. It read the late changes up to `90acee1`, and then the error paths of starts, commits and transfers. It found no lost write and no wrong answer.
It did not read the codecs, the table cursors or the feed again.

## Fixed

| Fault | Test, which failed before |
|---|---|
| If the `Stat` of a missing `log.range` failed at a start, the log created that file. After a rollback to `4e7be89`, which trims without updating it, the next upgrade would have marked the node's copies as damaged | `TestFailedOpenLosesNoEntryAndCreatesNoRangeFile` fails each disk operation of the log's `Open` in turn |
| The [lag check](saturated-links.md) did not ignore a copy that waits for `--recovery-rate`. It ran at the end of the wait, when the lag is highest. A busy shard's copy that was gaining could so pace the writes, and escape the rate. The simulator has no such throttle | `TestOnlyACopyThatFallsBehindWithoutThrottlingPacesItsShard` |

The simulator's P4 check exempted every log append of an iteration that had a successor's message. The entries must now be the end of that message. Ten thousand seeds pass, and the four mutations of seals, handoffs and additions that we ran are still detected.

## Other faults like that of `64cc27c`

Two throw-away tests found none. One failed each of up to 312 operations of a version 1 conversion once. The other failed each of about 650 operations of flushes, merges, an expiry, an installation and a scrub once, with `EIO` and with `ENOSPC`.
Both then reopened the engine and compared its contents.

## Left

| Finding | Reason |
|---|---|
| Open tables have no share of the memory budget | With 15,000 readers of one 42 MB table, each took 1.2 KB of heap. So 52,000 take 60 MB of 16 GiB |
| `_forcemerge` waits at most an hour for rebuilds | It then reports a failure, never a false success. A node that receives a copy meanwhile fails it anyway. The manual now states the hour |
| If a full disk has left one catalog file outdated, and the other is unreadable at the next start, a copy that only the newer one lists is deleted | It needs two faults on one node. Refusing to start would let one bad sector stop a node. From reading only |
| While the live heap exceeds the runtime's limit, every large read forces a collection | That node is too small for its load, and the alternative is to exceed the budget. From reading only |

## What the journal lacks

| Target | Gap |
|---|---|
| Uploads add at most 20 ms to the p99 | [Missed](depot-uploads.md) in six of twelve runs, with no profile and no roofline of that latency. All runs precede `7245fe0` and `dbaa3a9` |
| Background work within 1.5x | Both [kinds of misses](background-work.md) have a roofline and two alternatives. The profile on a disk is only kernel counters. No valid run had TLS, small documents or many large copies per node |
| Uploads alone at twice the releases' rate | The miss has a profile and a roofline. Its alternatives are single runs that vary only the window and the number of clients |
| The fewest machines for bulks | One run each, without a read-back, and before the fix for saturated links |
| An interrupted rebuild sends at most 10% twice | Not met after a change of primary, which follows the source's crash in a shard with another member. The open partition is [sent again](full-nodes.md#resuming-a-rebuild). That amount, and an alternative, were never measured |
| Each change's gain by itself | Missing for the three fixes of the stall, the flush limit of 384 MiB, the attempt table, pooled results, shared TLS writes and the sender's pause. Measured only in pairs: the two cache limits; history blocks and the buffer's index; decoding off the loop and `GOMAXPROCS` |

Later runs cover [the uploads](depot-uploads.md#repeated-on-an-idle-host-at-d2b5476), [the rebuild](full-nodes.md#with-another-primary) and, in part, [the single changes](sustained-rate.md#the-remaining-changes-each-switched-off).

## As a user

Three nodes with 512 MiB each took 10,000 scans/s in bulks and 1,500 requests/s. One was killed for 6 s, and the cluster was green 5 s after its start. None of 399,691 writes that were read back was lost.
After that node's disk was emptied, a `_forcemerge` during the refill reported a failure and a later one succeeded. `verify` found all 54 copies equal.
Every eighth second had a p99 of 250 to 530 ms, also on tmpfs and also with `4e7be89`. We suspect the overloaded machine, but did not establish the cause.
