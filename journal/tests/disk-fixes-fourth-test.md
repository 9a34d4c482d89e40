# Fourth test of the fixes: disks and backups

A model-run test of `d5ea979`, and later of `d558d93`, for 35 minutes on real processes. Data directories were small tmpfs mounts. No acknowledged write was lost, and no answer was wrong.

## Finds

All three were regressions of unreleased fixes, and are fixed: [idle shards added a full copy back](../bugs/idle-shards-readd-full-copy.md), [a removal left one rack](../bugs/full-disk-removal-leaves-one-rack.md),
and [a restore's replacement shared a rack](../bugs/restore-replacement-shares-rack.md). The random runs missed the first, because their load wrote to every shard and nothing counted commits.

## What passed

- Ten runs of two minutes with full and flapping disks, and kills of nodes, racks and controllers. Two mixed `99148f8` in, with rollbacks. No sampled write was acknowledged on fewer than two copies.
- Disks filled to the last block under load, filled by the index itself, and freed by expiry. Every process was killed at once with one to three full disks.
- About 20 rounds of three restores with 0, 1 and 2 replicas, while two or three of six nodes lacked space or access. Kills, pauses and full restarts came meanwhile. No document was missing. The slowest took 124 s.
- A policy that ran every second while it was stopped, replaced and deleted, beside kills and S3 errors, also in a mixed cluster. No snapshot vanished that had to stay, and all were restored whole.
- 18 scripts of earlier bugs about disks, racks, restores and policies.

The fixes of the repeated force merge, a proxy's page, adopted files and finalization on a full disk were only read.

## Verdicts (model-labelled)

- `TestCopiesLeaveADiskThatStaysFull`: the change is right. The old test required the delay, which was the bug, and the new one is stricter about time. It sends no disk reports, so it covers only the move.
- `TestRestoreContinuesWithoutANodeThatLacksTheRepository` only gained cases.
- The simulation's seed in which a restoring shard's new primary logged its predecessor's entry is harmless, by the code; that temporary simulation was not run again. A primary refuses every read and write while its shard is restoring, so the entry is a no-op.
  The restore ends only with a committed no-op at the current `config_version`, which an exclusion raises.

## Leads

- Fixed: [a replacement's space was not reserved](../bugs/full-disk-removal-reserves-no-space.md).
- Fixed: [`_forcemerge` waited for a removed copy on a full disk](../bugs/force-merge-waits-for-full-copy.md).
- Rebalancing takes a copy below 1 MiB to need no space, and keeps retrying its move to a node that has none. `status` reports the failing transfer.
- Fixed: [the removal of a slow member did not count racks](../bugs/slow-removal-leaves-one-rack.md).
- With one rack down and a full disk in a second, shards rebuild their second copy in the third rack, as after the loss of two racks.
