# Test of the controllers' fixes

A model-run test of `d3e94e7`, `d79a962`, `034c0a6`, `c90338b`, `39c2321`, `610cf51`, `e1a024f` and the controller's part of `8c407d2`.

**Method.** Real groups of one to six controllers, some mixed with `99148f8`, ran about 1,300 random rounds under writes, before and after the fixes below. A round added, removed, moved or
emptied a controller, among kills, pauses, partitions, slow syncs and old disks. These rounds lost no acknowledged document or template. The database's verifier accepted all of 6,640 random valid files.

**Finds,** each fixed with a test:

- Regressions: no leader after [a restart during an addition](../bugs/power-cut-during-add-controller.md) or [on slow disks](../bugs/slow-disks-block-controller-replacement.md),
  [a blocked second upgrade](../bugs/second-upgrade-waits-for-removed-controllers.md), and [a refused retention](../bugs/full-metadata-blocks-retention.md).
- Also in `99148f8`: [an old disk that finds no peer](../bugs/old-disk-misses-new-peers.md), and [metadata lost to a single controller's image](../bugs/first-controller-image-after-power-cut.md), whose fix has a limit.

**Changed tests.** None is weaker. `TestNodesLeaveLeaderWithHungDisk` and `TestFormerMemberNeedsAnEmptyDisk` assert more. `TestStartRefusesUnusableDirectory` only follows the new version.
`blockDatabase` and the proxy behave as before. The simulator keeps each seed's first cluster, and gains a second one, two required events and a mutation.
The new tests of `internal/controller` passed six runs on two busy cores. `TestControllersWithSlowDisksElectALeader` depends most on timing.

**Leads.** In a mixed group, an old disk once still found no peer; a controller of `99148f8` is the likely cause. The rest are only read: an installed snapshot may leave the library's last log
position beyond it; a restart during the removal of a dead third voter waits for that voter; the image of a removed first controller may lead alone.
Not tried: 150 nodes, and the loss of unsynced data during changes of membership.
