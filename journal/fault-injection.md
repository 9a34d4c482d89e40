# Injecting disk faults, and tests that run side by side

## Problem

The worst faults of `c95852f` were reached with `strace -e inject=`: read errors, hung disks, full disks and descriptor limits. `chaos`
had none of them. The disk scenarios needed root, a loop mount and a cgroup, and left them behind when killed.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| FUSE, loop or device-mapper devices | Need root or a mount, and a killed test leaves a mount on which other programs hang |
| A `vfs.FS` wrapper behind a variable or endpoint | Ships a way to break a disk in the production binary, and misses bbolt and every direct `os` call |
| The same behind a build tag | `syncset chaos` would need a second binary, and would not test the released one |
| ptrace | Must follow every Go thread and signal, and interferes with the SIGSTOP faults |
| **seccomp user notification** | No privileges, no server code, any binary. Needs Linux 5.19, and makes every `read` and `write` a round trip to the parent, also on sockets |

So the filter is installed only if a selected fault needs it, and in the scenarios only on the faulty node. Descriptor limits use `prlimit`.
Installing the filter on a thread of the parent and forking from it would have saved the wrapper process, but the Go scheduler
calls `write` on any thread, and would deadlock with a supervisor in the same process during a stop of the world.

A small snapshot ends in milliseconds, so a fault at a random time almost never meets one. `chaos` drains a node, delays all links by
20 ms, and injects when it sees the new copy. For log trimming it blocks the segment's unlink or rename, injects, and releases it.

## Found in the first minutes

| Fault | Result | Fix |
|---|---|---|
| EMFILE on opening a log segment or directory | The node exited | `datadir.FileSystem` waits for a descriptor, which looks like a stalled disk and ends like one |
| EIO while trimming re-reads unflushed entries | The node exited | The segment stays, and trimming tries again |

## Ports and concurrent clusters

Only HTTP ports were reserved. Two clusters on 127.0.0.1 could both find the same internal port free before either bound it, and
the independent audit reserved nothing. Now every port is locked by a UDP socket of the same number, below the ephemeral range,
and a test's cluster also gets a locked /24 of 127.0.0.0/8. The kernel releases both when the process exits. File locks limit all test
packages of one checkout to one cluster per three cores, and at least four.

`TestVerifyCompletesAtTheShardLimit` counted 60,012 copies because a shard in mid-move has four in-sync members. The likely cause of the
moves is a node that was declared unhealthy while it waited for a core; that was not confirmed. `verify` now counts as health does, and the
test, which is not about failure detection, raises the failure timeout.

## A probe timeout is not a failure

An earlier prototype showed that `bench` moved all clients away from a node whose health probe took over 1 s. An overloaded node is slow to accept the probe's new
connection while it answers on old ones, so its load went to the others, which then failed their probes too. A node now stays in use
if it completed or refused a request during the probe. That was [reverted](strict-tests.md#the-load-generator), because it hid a fault of the server.

## Thirty minutes with every fault

`syncset chaos --duration 30m --gateways 1` passed at a268df4 (seed 191080948), at a load average of 150 to 280: 677 faults, 973,697 acknowledged writes and 1.7 million reads. The faults included 24 read errors, 42 hung disks,
39 full disks and 34 descriptor limits; 22 started during a snapshot and 7 during log trimming. The cluster turned green by itself within 10.9 s each time. The feed's consumer was killed 558 times, 17,371 documents expired,
and five snapshots were restored.
