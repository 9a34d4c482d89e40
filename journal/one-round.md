# One round, and a quarantine for discarded entries

## The problem

Release 0.4.0 acknowledges a write only after a second round, in which every copy syncs a commit record. That round exists for one case outside the fault model: two
members return with old disks, and the intact copy crashed before it learned that its last entries had committed. Without the record it would truncate them silently.
The round [raised the median latency](cost-of-the-fixes.md) of every write.

One round cannot tell that case from a power cut in which one copy had synced a write that was never acknowledged. So the most that it can do is to keep the entries, and say so.

## The design

[The protocol](../docs/protocol.md#quarantine) has the rules. These were the choices.

| Question | Chosen | Rejected |
|---|---|---|
| Where a suffix is saved | One file for each, written by a goroutine of its own. Up to 16 are synced at once, and then the directory | One appended file, from which an erasure or an expiry could remove a shard only by a rewrite. A record in the log, which would stall all shards on a full disk and be recycled |
| How a replica waits | It answers "not ready", and the primary's probes repeat the append | Holding the append in memory, which needs a queue in each replica |
| Who knows that a suffix is unproven | The shard's `unverified_term`, once the node's state has the replacing term. Until then the file is undecided, and is neither evicted nor reported | Deciding at once. An append often outruns the state, so a deposed primary would warn after an ordinary failover. Waiting for the state before the truncation would make a catch-up depend on the controllers |
| A dropped copy after an unverified promotion | It asks the primary whether it has the unmarked writes | Calling them unproven. The last entries of every crashed copy are unmarked, so each replaced node would warn |
| When quarantined documents expire | A retention after they were saved | The shard's expiry horizon, which a node without a copy does not know, and which an idle shard never moves |
| `recover-cluster` | It reports unmarked writes unless the saved state shows only verified promotions since | Reporting every deposed primary, which would ask for `--accept-data-loss` when a loss is provably impossible |

The marks took up to 50 + 100 + 100 ms and a sync, which is more than the promised 250 ms. The scripted scenario with a crash at 250 ms showed that. Both delays of the log are now 80 ms.

## How often a restart gives the warning

`go test ./tests/operations -run MeasureWarnings -restart-count N` stops three nodes with 12 shards under load, and starts them one by one. The table counts the restarts that left unproven writes.
The machine was busy, and in the last two rows overloaded, which widens the time in which only one copy has a write. No run lost an acknowledged write.

| Requests per second, and seconds between starts | Final checkpoints | SIGKILL at once | SIGTERM at once | SIGTERM in turn |
|---|---|---|---|---|
| 1,000 and 3 | No | 0 of 8 | 1 of 8 | 0 of 8 |
| 2,000 and 2 | No | 4 of 12 | 0 of 12 | Not run |
| 2,000 and 2 | Yes | 3 of 12 | 0 of 12 | Not run |

An orderly stop can avoid the warning with a proof. Every node then syncs its log, so only a primary can hold a write that the two first nodes to return lack, and that primary knows that it never acknowledged
the write. It now saves that **final checkpoint** when it stops. These runs are too few to show the gain, but a test with a forced schedule warns without it and does not with it.

After a crash no such proof exists, and the warning is not rare if the nodes return seconds apart. The only remedy is that an unverified promotion waits for the third member. That would make every shard
unavailable for longer after a real loss of a node, to avoid a warning that one command ends, so it was not built. Nothing was measured on a large cluster, where some shard will warn more often.

The latency of the single round was not measured on an idle machine for this entry.

## What the simulator found

Its check is that no unmarked write leaves a disk unless the quarantine has it, and that a suffix with an acknowledged, lost write is unproven.

- A damaged copy applies nothing, so it can know entries to be committed that never get a mark. Saving only the entries after its global checkpoint dropped those. It now saves all that it has not applied.
- A log copy has no engine, and the marks were logged as a side effect of applying entries. Only the second round had marked its entries. It now marks them itself.
- One seed in 20,000 showed an older bug of the second round. A follower that had failed for lack of a commit record was never probed again once the record was no longer needed, so an idle shard stayed yellow.

The Spin model never had the second round, and needed no change.
