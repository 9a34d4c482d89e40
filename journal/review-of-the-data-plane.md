# Review of the data plane

A model-labelled review of [stripes](several-loops.md) and [one loop with less work](loop-offload.md). It found no wrong answer, data race or early acknowledgement in either.
Its chaos run found a data loss elsewhere.

## Faults that are fixed

| Fault | Evidence | Test |
|---|---|---|
| **One read error during a start destroyed the node's copies.** `Open` reconciled the directory even if loading had failed, and so removed the manifests of all copies that it had not loaded. The fault came with `76294a2`, and is not in `4e7be89` | Chaos seed 77: after `bad-disk-start`, 90 copies of one node had no manifest. A rollback of a second node then left three shards red. The same error on all of a shard's nodes would have lost its data | `TestFailedOpenDamagesNoCopy` fails each disk operation of `Open` in turn |
| Each stripe kept a buffer of up to 1 MiB for as long as it sent anything. With 32 stripes that equals the smallest memory budget. They now share 4 MiB | 16 stripes kept 14 MiB after one burst | `TestStripeBuffersAreBoundedTogether` |
| Each peer that had once been batched kept two buffers of up to 256 KiB forever. They now return to a pool | An idle peer kept 136 KiB in one of them | `TestIdlePeerKeepsNoBatchBuffer` |

`syncset chaos` does not notice the first fault by itself, because one node's copies are rebuilt from the others. It has no check that a read error leaves the copies undamaged.

## Reverted

The log's staging buffers (`019d9c5` reverts them) and the row cache's segments (`38e3902`) had no measurable gain. The first made every reader of a copy's log state collect the staged appends first,
and the second replaced a mutex with a lock-free handshake. Pooled views stay, because they removed code.

Bulks on three nodes with 450 copies each, on 24 cores of the overloaded development machine. The first three pairs ran the old build first, while the rate kept falling, and the other six alternate the order.

| | Thousand writes/s | Thousand writes per CPU-second |
|---|---|---|
| With both | 543, 452, 270; 256, 207, 164, 254, 140, 265 | 37.9 to 41.2 |
| Reverted | 454, 425, 206; 252, 123, 168, 219, 204, 356 | 37.7 to 41.8 |

The CPU time is equal. The rates vary too much to rule out a small loss on a machine with idle cores. The figures of `e331111` and later in the two designs' entries include both changes.

## Checks

A build with the race detector forked from 100 ns of work, was busy for 200 of every 300 ms, and wrote at most 1,000 times a second.

- Chaos seed 31 passed, with 31 faults. Seed 77 failed as above, with 29 faults and about 60,000 forks per node.
  With the fix it passed, but drew other faults. In a run of 14 `bad-disk-start` faults, five starts failed at a manifest, and no copy was damaged.
- `bench --secure` with `bulk` and `main` lost nothing. None of these runs reported a race.
- **The simulator drives the production stripes, but less than its 6 of 11 seeds suggest.** Most seeds have one shard, so only 59 of 330 had two stripes due in one iteration. That event is now required.
  Dropping the later stripes' controller messages fails seed 1, and ignoring the earlier stripes' need for a sync fails seed 3. Once, 4,000 seeds ran with 2 to 6 shards and up to 16 stripes, and passed.
- Removing `handleAllInputs` passes 600 seeds. That fits its purpose, since a queued input is still in transit to the protocol, but no test covers it.

The changed tests are as strict as before. The simulator now attributes a log append to any frame of the iteration instead of the running step, because stripes handle appends in `Flush`.

## What is left

- **Many concurrent large searches exceed the memory budget.** With 1,500 connections that read 400 KiB each through one node with a budget of 256 MiB, its peak was 311 to 374 MiB, and 284 to 353 MiB
  with `--loop-threads=1`. So stripes are not the cause; [a later review](round-reading-interfaces.md#concurrent-large-searches) found two. In one run `4e7be89` reached 776 MiB, but answered 7,300 searches against 2,100 to 3,600, because it refused fewer.
- The keys that an iteration reads itself are bounded by 256 for each configured thread, also if one hot shard or a CPU quota keeps it on one thread. The effect was not measured.
