# The retention clock, and when a primary closes and expires partitions

## Problem

`index.retention` must never expire a document early, under any clock jump, and all copies must agree. It may be late by an
eighth of the retention (at least 5 s). `partitions.md` has the engine's half.

## Options for the time source

| Option | Verdict |
|---|---|
| A wall-clock time in each entry | One node whose clock is a year ahead deletes everything. Not built |
| The primary's monotonic clock, as for tombstones | Safe, but every failover or restart starts the 90 days again. Not built |
| A committed clock, and the stamp is the clock in the primary's state | Built as a mutation. A write that commits 20 s late (replies held back) expired at once under a retention of 16 s |
| A committed clock, and the stamp is the leader's reading from a barrier after the close committed | Chosen |

The leader adds only steps of at most 100 ms between two of its own ticks. The failure detector caps a longer step at 100 ms; the
retention clock drops it, because a jump of a year would otherwise age every document by 100 ms. A jump below 100 ms cannot be told
from time, so the simulator's check credits those. A margin of 1/256 of the retention (8.4 hours of 90 days) covers them and a fast
oscillator: NTP slews by at most 1/2000.

The clock stands still while no index has a retention, so other clusters commit no ticks.

## The budget for lateness

| Step | Share of the retention | At 90 days |
|---|---|---|
| The open partition's span | 1/16 | 5.6 days |
| Until the tick that closes it, and until the tick that expires it | 2/64, and at most a minute each | 2 min |
| Margin | 1/256 | 8.4 h |
| Sum | 0.098, against 0.125 | 6.0 days |

Each leader change loses at most one tick interval, and time without a leader is lost whole. Both only delay expiry.

## When to close

A timer per partition would restart with each failover, and a shard that fails over often would never close. The spans are therefore
fixed on the clock: a partition closes at the first tick in a later span than the last stamp. Each shard has its own phase, so that the
60 copies of a node are not rewritten together. A shard with no closed partition closes at the first tick. That makes a small first
partition, and it is also what starts the count for the data of the previous release.

## What the primary must see

- A write is evaluated against the log's end. The primary keeps a `partition.Summary` with its uncommitted entries applied, and treats a
  live document at or below that expiry horizon as absent.
- A new primary that inherits an uncommitted expiry holds all reads until its no-op commits. The old primary may have committed that entry and
  answered "not found", and the document must not return. The first draft of the scenario missed this: a read on the old primary
  carried the checkpoint to the replicas, which removed the doubt.

## Checks

30% of the simulator's seeds start with a retention of 0.3 to 2 s or none, and a fault changes it. The checker requires that each expired
document was older than a retention while that was the setting, that the stored count equals the live documents after every apply, and that
everything expires after the faults end. Five mutations are caught by the `retention_*` scenarios.

A scenario that held back a node's states for 20 s, to stamp from an old state, did not work: the session reconnects and fetches a fresh
state first. The held replies of `retention_stamp_before_commit` reach the same fault.

Seed search found one fault in the first version. On an idle shard, the message with the checkpoint of an expiry is sent once. If it was lost, the
replica kept the expired documents and their files until the next write. That checkpoint now travels in a round that is repeated until each member replies.

A run of a million seeds found its counterpart (seed 1457798). The only document of a partition was deleted, and the checkpoint of that delete was lost. The primary saw an empty
partition and never closed it, so an idle replica kept the document's bytes. A partition now closes if it has had any write.
