# Recovering the control plane

## Problem

The replication protocol trusts the control plane's log. When that log lost entries, `c95852f` reissued their ids, and nodes deleted the copies that the
log no longer listed. When all of it was lost, the data could never be read again.

## Faults and their tests

Each test was run against `c95852f`: the in-process ones copied into its source, the process tests with its binary.

| Fault | Test | Result on `c95852f` |
|---|---|---|
| `reset-controllers` reissues ids | `TestResetControllersReusesNoIdentifier` | The cluster is still yellow after 90 s |
| All controller disks are lost | `TestRecoverClusterUnderLoad`, `TestRecoverClusterNamesMissingNode` | No such command |
| `init` after that | `TestInitializeIsRefusedWhileNodesOfAnotherClusterConnect` | A new cluster is created |
| Pages of a failed fsync in `controller.db` | `TestStartWritesEveryPageOfTheDatabase` | 24 KiB of 4 MiB are on the disk. The test uses a hole, not a real failed fsync |
| All controllers restart at new addresses | `TestControllersRestartAtNewAddresses` | No leader, and the status names no cause |
| A copy of a running node's directory | `TestCopyOfRunningNodeIsRefused` | Neither process is refused in 20 s |
| A node in a controller's directory | `TestDirectoryOfAControllerIsRefused` | It opens |
| An IPv6 node dials an IPv4 controller | `TestIPv6EndpointDialsIPv4Address` | "no suitable address found" |
| Further: nodes restart against a controller with an old disk | `TestNodesKeepTheirCopiesAfterLostEntries` | They join a state without their index, whose copies they treat as deleted |
| Further: the leader's disk hangs | `TestNodesLeaveLeaderWithHungDisk` | No change commits in 30 s |
| Further: a copy of a running controller's directory | `TestCopyOfRunningControllerIsRefused` | It starts |

The hung leader had two causes. Its heartbeats stopped, but Raft's periodic empty appends did not, so no follower started an election. And its session
heartbeats kept the nodes from looking for a successor. Fixing only the second passed once by chance, and failed four times of four under the race detector.

## Fresh identifiers

| Option | Result |
|---|---|
| Raise the counters above what the nodes report | A node that returns later has not reported |
| Add a fixed gap | Two recoveries from one backup issue the same ids |
| Add a random gap | Terms must also rise from one recovery to the next |
| The larger of a fixed gap of 2^26 and the Unix time times 2^20 | Chosen. A wrong clock leaves the fixed gap. It costs up to 7 more bytes per encoded term or id |

Versions, shard ids, copy ids, terms and incarnations all continue from that one number. Every node must register again, so no stale member counts as verified.
The state records each gap. A node keeps an unlisted copy whose id is in a gap or above the counters, because the state cannot know that it is obsolete.

A silent loss has no gap. So a node compares every full state with the one that it saved, including the UUID of each copy's index, and exits with its data
untouched. Before, a restart accepted the loss, and systemd restarts a node by itself.

## `recover-cluster`

**What a node saves.** The whole state, not a list of chosen fields, so that later fields return with no further code. That is 270 KB at 3,000 shards. Saving it for
each change would put an fsync into every failover, so only four changes wait for it: the node's first copy of an index, a deletion that it must acknowledge,
a new cluster version and a recovery. Other changes are saved within 1.5 s, and by the node that answers an admin request before it answers. The two files are
overwritten in place and have spare space, because deleting an index must work on a full disk.

**How the state reaches Raft.** As a snapshot that replaces entry 1, not as a command. `c95852f` would skip an unknown command, so a rollback after a recovery would lose the state.

**Which copies stay.** The highest intact copy becomes the primary. Copies that end in the same term hold a prefix of its log, so they keep their ids and catch up; rebuilding
them would copy two thirds of all data. Copies that end in an earlier term may have diverged through `accept-data-loss`, and are rebuilt.

**Found by the simulator.** Every eighth seed erases the controllers while its other faults continue, and scripted scenarios catch six mutations.
The first version let a recovered primary, restarted from an old disk, be promoted again on its own reply and that of an empty placeholder: one seed in 20,000
recoveries lost committed entries. An unverified candidate now needs two members that were verified once. The leader applies that rule before finalization too. 30,000 seeds with a recovery in each then passed.

**A race in the library.** hashicorp/raft reads a peer without its lock after each successful append, also in v1.8.0. `relocate-controllers` changes the address of a peer
that is replicating, and failed under the race detector in at least two of eight runs. The leader now pauses that peer's appends during the change: 40 of 40 runs pass.

## Times

From the command line, with three controllers and empty indices, on a shared machine with a load average near 57. The nodes kept running. Three runs each.

| Cluster | `finalize-upgrade` (one run) | `recover-cluster` returns | All nodes green |
|---|---|---|---|
| 3 nodes, 4 shards | 0.13 s | 2.46 to 2.52 s | 2.8 s |
| 12 nodes, 3,000 shards x 3 | 0.15 s | 2.50 to 2.54 s | 2.9 to 3.0 s |

Two seconds of that are a deliberate wait, so that a node with an old state and a short list of nodes does not complete the collection alone. The green times include
a 0.3 s pause of the measurement.
