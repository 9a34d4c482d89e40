# Two racks, destructive requests and the upgrade: a model-run test

It ran real processes of `e84df044` and `29dccd6e`, with data on tmpfs, light load, and one controller except in the election and conversion runs.

## Finds

| Script | Effect | In `a0859184` |
|---|---|---|
| `readmission-delay-leaves-one-rack` | The leader holds a working node down for up to 10 s after repeated failures. Shards shrink to one rack meanwhile, and that rack's loss took a document from version 286 to 248 | Yes, without P9 |
| `full-second-rack-stops-writes` | When all disks of the second rack are full, writes stop without limit. The new guarantees say that they continue | Yes, without those sentences |

One unlisted cost has no script. With two racks, `remove-node` of a dead node is now refused until the rebuild after `--rebuild-delay`, because the node has a base copy. The message calls that an in-sync copy.
0.5.0 accepted the command at once. `drain` first makes it work at once.

## Covered without a find

- **Racks.** About 200 random sequences of kills, stops, pauses, hung and slow disks, isolation, cuts from the controller, drains and controller restarts. They had 3 to 6 nodes in 2 or 3 racks, 1 or 2 replicas, and versions 5 and 6, most with throttled rebuilds.
  No version of a key went back. Each stop had no usable complete copy, or is a documented wait, judged from `status`. The check began 6 s after the last fault, so it misses shorter violations.
- About 35 scripted cases. Two racks returned within about 1 s after isolation, a freed disk, a new rack and a controller outage. A cut between the only two racks stops all writes, as documented; 0.5.0 kept writing.
- **`recover-cluster`.** 21 recoveries raised no false alarm, after kills, stops, `_forcemerge`, full disks, earlier recoveries, and alternating upgrades and rollbacks.
- **Upgrade.** Six conversions from version 4, with a late node and a kill during the start, and then finalization, kept every document.
- **Elections** with three controllers and syncs of 50 ms to 1.2 s took 1.4 to 27 s, about as with 0.5.0. One with a sync of 1.2 s, the fourth in its cluster, restored no write within 40 s; in fresh clusters both releases took 24 to 27 s.
- **Memory and snapshots.** 89,000 acknowledged documents under pauses, kills and slow syncs had the right contents, and `verify` passed. 15 snapshots from that time, taken beside deletions, restored completely. Memory use was not measured.
- **Destructive requests.** Only `drain` and `remove-node` beside log copies were run. The state machine's preconditions and their handlers were read, not raced.

## Second reading

| Change | Verdict |
|---|---|
| `828b49fa`: 17 deleted scenarios | All created an unfinalized cluster of version 4, which is gone. Hazards 7, 12 and 19 and `feed_waits_for_noop` keep their other variants |
| `828b49fa`: tests, checker rules and mutations of commit records, unfinalized expiry, unlisted copies beside 0.4.0, and features that need version 5 | They covered only code that is gone |
| `828b49fa`: `TestRetentionExtensionRecordsExactlyTheDueStamps` | Its reader is gone. `recordRetentionExtension` still writes the record in a replay of version 4, and no test names it now; only the recorded deltas can cover it |
| `828b49fa`: format numbers, `false_isolation_test`, `liveness_check_test`, `durability_test`, `log_copy_needs_waiting_request`, the feed, fence and old-disk checks | As strict. The simulator's checks now apply unconditionally |
| `828b49fa` and `3751c27a`: the mutation "report a conflict before…" | Rewritten, then dropped, because `assertAcknowledgeable` stops it. Slightly weaker: no mutation replaces it to show that the checker sees an early conflict. Patch the assertion out too |
| `fc5cda6b`: conversion, replay, fixture, standby and audit tests | As strict or stricter |
| `fc5cda6b`: `tests/upgrade/merge_test.go` | It covered 0.4.0's merge, which is gone. But `tests/upgrade` now runs no `import` in a mixed cluster, although this release has rewritten the merge |
| `452d9033`: `TestForceMergeErasesTheQuarantine` | It now erases proven writes, and a new long test, which CI runs, requires that unproven ones stay. That follows the intended change |
| `452d9033`: all others | Changed signatures and added checks |
| `bfa970cb`: `checkApply` exempts optional log copies | Weaker by design, and only for a pending log copy of a shard in one rack. `checkVerifiedMembers` still checks it once verified |
| `bfa970cb`: the deleted relocation mutation, and the adapted ones | The first covered only code that is gone. The others are as strict |
| `bfa970cb`: the new P9 check | It trusts `IsAlive` and `IsImpaired` of the state, so it misses the first find |
| `9eca713a`: "seal an empty rebuild" | The same mutation |
| `repros-restores.patch` | Not the same requirement: the restore of a policy's snapshot may now fail. It follows `BUGS.md`, and requires the true cause within 15 s and a restore of a manual snapshot. The control is unchanged |

## Leads

- `import` and `replicate` of this release against primaries of 0.5.0.
- A second rack with space for a log copy but not for a complete one: the log copy and the retained logs may grow without limit, and block `_forcemerge`.
- `remove-node` checks for irreplaceable data only on a live node. A running node in its readmission delay counts as down, and `status` advises removing it.
- Races of `accept-data-loss`, `_forcemerge` and deleted users; elections with five or six controllers; damaged copies in the second rack.
