# A test of placement and scheduling

This is a model-run test of [the fair scheduler](../fair-scheduler.md), [lost racks](../lost-racks.md) and [placement by free space](../placement-by-free-space.md), by a reader who wrote none of them.
The real processes shared eight cores of an overloaded machine, so their latencies show only large differences. Each figure is from one run unless it says otherwise.

## Bugs, all fixed

| Bug | Evidence | Fix | Test |
|---|---|---|---|
| A drain dropped members without a replacement. A rack counted as lost if its only running node was draining, and the rebuild delay was checked only on nodes with a copy | With the other node of its rack down for 2 s, `drain` succeeded and left all 12 shards with two copies. The model also lost copies with two racks, and when a retired rack's replacement was down | A member stays until the lost racks have passed the delay, and afterwards if the shard would lose its rack. The drain waits, and `status` says why | `lost_rack_drain_test.go` |
| Merges moved copies back and forth, because their output lowered the node's capacity | In the model only: on disks that were 62% full, 45 merges of 25% of a disk caused 90 moves, of which 75 were returns. Merges of 20% caused none | The disk report has the size of merge outputs and obsolete tables, which counts as capacity | `TestMergesMoveNoCopy`, `TestTransientSizeCoversTheOutputOfARunningMerge` |
| One disconnected client starved its class. The newest requests were served first until the queue was empty, which a saturated queue never is | Beside 600 connections of batches, one client that timed out raised the p99 from 0.5 to 3.6 s, and 222 batches had failed items. With the fix it was 0.4 s, and none had | The order is reversed for one period of 100 ms after the oldest request's client has left | `TestClientsThatTimeOutDoNotStarveTheOthersOfTheirClass` |
| The same after an overflow of the queue | In the model only: 6,343 refusals in 3 s, long after a burst had ended | The order returns once the requests from before the overflow are gone | `TestRefusalsEndAfterAnOverflowAlthoughTheQueueStays` |
| A stalled shard blocked healthy ones. Each refused attempt was encoded and decoded again every 64 ms. Release 0.4.0 has this too | With a replica and the controller paused, 200 uploads of 1 MB took the primary's event loop. A healthy shard completed 5 to 10 uploads in 6 s (four runs), and single writes took up to 1.5 s. With the fix, it completed 155, and they took up to 0.6 s | A shard's refused batches of 16 KiB or more share one backoff | `TestRetriesOfLargeWritesDoNotMultiplyWithTheirNumber` |

The shared backoff was also run under backpressure, with three senders and a budget of 256 MiB, twice each and alternately. Uploads that succeeded whole rose from 77 and 121 to 142 and 133.
Writes of 8 MB got 429 more often: 4 of 58 against 1 of 47.

The shorter reversal of the order kept the goodput of 1,500 clients with a timeout of 400 ms: 6,649 and 13,824 batches before, and 6,602 and 12,892 after, in alternating runs.
The p99 of ten other clients with a long timeout fell from 3.5 and 3.7 s to 1.1 and 1.2 s.

A node of 0.4.0 does not report its merges, so they can still move its copies during an upgrade.

## What held

- **Scheduler.** Documents of 16 MB beside small ones; two indices of 1,024 shards with four classes at once; a burst after an idle period; an index deleted under load; a killed node, and a pause of 3 s of the receiving node; a paused primary with and without a controller; a hot shard with 4,000 connections.
  Each backlog drained, and no process crashed. About 5,500 keys were read back: none had a write that got 429 or 503, and the updates of one `_bulk` for one key had consecutive versions. With a budget of 1 GiB, the largest resident size was 865 MiB.
- **Placement.** One and two racks; four copies in three racks; a restore, a drain and `remove-node` during a zone's outage; a node that changes its rack; a rack that is retired while its replacement is down; a leader change after `undrain`; nodes of 0.4.0 beside new ones; two restores and a force merge with one disk of a fifth of the others' size.
  The leader's model ran 3,000 random sequences of rack losses, restarts, drains, removals and leader changes, with one to four racks and replicas. One showed that the first fix
  still let a shard with four copies lose a rack (`TestDrainDuringARackLossKeepsBothRacksOfAShardWithFourCopies`). With that fixed, no drop cost a rack, each shard got the replacement that it needed, and all ended green.

The scheduler's model also ran 150 random sequences of slowdowns, stalls, bursts and forward clock jumps of up to a day. Each backlog was gone 7 s later. No clock was stepped under real processes.
Neither randomized test is in the repository.

## Limits that remain

- An upload for one shard sends one batch at a time, and each takes about `--max-queue-delay` under overload. 10,000 updates took 0.3 s alone and 6.5 s beside saturating batches, so a larger one needs a longer `timeout`.
- 790 clients of all classes that disconnected after 60 to 200 ms got almost no answers, which is [a known issue](../bugs/short-timeouts-collapse-goodput.md). Service was normal 2 s after they stopped.
  In one such run, six requests of clients with a long timeout failed in the transport. Their errors were not recorded, and five further runs had none.
- Large requests share one queue. Writes of 100 KB waited 1.1 s behind six clients that sent 16 MB each.
- While a rack is lost, copies are not balanced. After a restart of 2 s, the replacements of small shards joined before the node returned, which left it 6 copies and the other node of its rack 30, until the third rack returned.

## Seed 945 of the growth test

It is no bug of the planner. The only large node holds a copy of all 128 shards, so the other two copies fill the remaining five disks to 88.4% on average, whatever the placement.
The planner left them between 87.0% and 90.4%, within its required gain of 5 points for a move. The test's lower bound considers only racks, and gives 72%. The test is unchanged.

## The tests that the changes altered

| Test | Verdict |
|---|---|
| The three deleted tests of the bulk window | **Weaker.** They kept the p99 of single requests within 20 ms of its idle value. Their replacement allows 100 ms, which is the documented trade-off, but covered only batches. `TestBackgroundClassesDoNotDelaySingleRequests` adds uploads, queries, and a start during a slowdown |
| `TestRequestsWaitForOneInterval` | **Weaker.** It no longer showed that a request waits, and the package's tests passed with a data plane that held none. `TestRequestsOfABusyNodeWaitForOneBatchInterval` fails with it |
| The other tests of the batch interval | As strict |
| `requireIdleScheduler` and the model of one node | As strict. A request now counts as queued one step earlier |
| `TestHotShardDoesNotDisplaceOthers` | As strict. It still requires that no other shard waits, and that nothing is refused below 4,096 connections |
| `TestSlowLargeRequestsDoNotCountTowardTheLimit` | It now covers only queries, because batches count by design |
| `TestBatchInDoubtKeepsItsNumberAndPrecedesOlderCalls` | Stricter: the retry must pass a full window, and nothing else may |
| The fixture of `forwarding/credits_test.go` | As strict: no assertion changed |
| `startMovesWithinRack` | As strict. It adds the disk reports that real nodes send, and still requires moves in progress after 3 s. `TestAddedNodesTakeTheirShareWithFewMoves` covers nodes that send none |
| `tests/simulation/overload*`, `tests/scenarios` and `tests/resources` | No existing line has changed |
