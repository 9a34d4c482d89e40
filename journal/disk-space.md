# One allocator for disk space

## Problem

Five pieces of code each measured the disk and decided alone: merges, incoming copies, the startup reserve, the flush reserve and the log's limit. A merge and a rebuild could be admitted into the same bytes.
The rebuild had the higher floor, so it failed first, and deleted what it had received. Two open bugs, about [the reserve](bugs/unflushed-writes-leave-no-reserve.md) and [small copies](bugs/small-stale-copies-keep-disk-full.md), were wrong priorities between such owners.

## Design

`internal/diskspace` has all floors, one list of allocations and both reserve files. [The architecture](../docs/architecture.md#disk-space) lists the order. It replaces `recovery/space.go`, `node/disk_reserve.go`, `node/flush_reserve.go` and the merges' accounting.

An allocation counts the unwritten bytes of those with its own or a higher priority, and checks again after each step of writing. A lower one therefore revokes itself, and the allocator calls nobody back. Its mutex is never held during a measurement.

| Option | Result |
|---|---|
| Allocations for the log and the flushes too | Not built. They store accepted writes, so they cannot be refused, and a lock would be on the write path. The watermark is their allocation |
| Merges leave all that rebuilds have allocated | Rejected by reading. On a nearly full disk no merge would run for hours, and writes would stall. Merges keep the half watermark that copies leave |
| One reserve file | Not built. Only the startup reserve needs an fsync, and a rollback to 0.4.0 must find it under its name |
| Merges above rebuilds | Rejected. A revoked merge loses minutes, and a revoked rebuild can lose hours |

**Wrong guess.** The first version capped the copies' claim at the current spare space. A running merge lowers that space itself, so it was never revoked. A unit test found it. The space is now divided as if no merge had written yet.

The build of a secondary index has no size estimate. It has the lowest priority, and after a revocation asks for a quarter more than it had written.
At first it had no allocation, which [a test](tests/disk-space-and-placement.md) showed to be harmful.

## Results

The scripts of both bugs pass. So do those for a btrfs that another program fills five times, and for a small disk among large ones, which gave up 8 of its 12 copies one by one and failed no write. Each ran once.
