# Snapshots and restores

## Problem

The only backup was an export: inconsistent, without settings, and about 13 days long at 40 TB. A snapshot must survive the failure of any node and of
the control-plane leader, and a deletion must never damage another snapshot, even when a process pauses for any time in the middle of a step.

## Who records progress

| Option | Verdict |
|---|---|
| The leader tracks each shard in Raft, as OpenSearch's cluster manager does | 3,000 entries per snapshot, and controllers would need the repository's credentials. Not built |
| The node that received the request drives the others | The snapshot dies with that node or gateway. Not built |
| The state lists a task; primaries upload; the repository records progress | Chosen |

Every node derives its jobs from each state. A new primary finds no manifest and uploads the shard. The live node with the lowest id lists the manifests and
writes the result. Objects are created only if absent (`link`, or `If-None-Match`), so a duplicate or late step changes nothing. Registration checks that the server honours this.

The position needs no barrier. A node that is the primary in a state with the task, and whose no-op has committed, has applied every write acknowledged before the task.
The engine applies whole groups, so none is cut.

## Deletion without locks

Content-addressed names were the first idea. With them, a cleanup that pauses after listing would delete a file that a later snapshot has uploaded again under the same
name, and no lease can prevent that without a clock. So a file's name is used once, and starts with its snapshot's id. A snapshot reuses only the files of a parent that its start record names.
It writes that record and then checks the parent for a deletion marker; a cleanup follows the marker and then reads the start records. One of them sees the other.

A first draft listed the records twice before it read any manifest. That fails when, meanwhile, a child completes and a second cleanup removes its parent's manifest:
the first cleanup then finds no user of the shared file. A cleanup now counts only if the listing after its search equals the one before.
`TestDeletionNeverDamagesAConcurrentSnapshot` pauses each side before each of its accesses.

## Restore

| Option | Verdict |
|---|---|
| The primary loads, and rebuilds the replicas | A third of the repository's reads, but two transfers in sequence, with members marked as failed meanwhile. Not built |
| Every copy loads the same position | Chosen |

While a shard has `is_restoring`, an empty copy takes no role, and the primary refuses all requests. The flag ends when a no-op has committed, which needs every member.
A promoted empty copy simply loads first. Terms continue from the snapshot's highest. That broke an assumption of `recover-cluster`, that the state's version bounds all terms.

A stamp becomes the leader's current reading minus the age in the snapshot. The committed clock would not do: it lags the leader's by up to a tick, which would age every document by as much.

Existing users are never replaced. A missing user may have been revoked, so it returns only on request, or in another cluster that has just its first user.

Files are stored in parts of 8 MiB. That gives retries, bounded memory and a checksum per request with one PUT call, and leaves no incomplete multipart uploads.
An increment lists the parent's parts instead of reading the reused tables, so it replaces a missing or truncated part, but inherits one with flipped bits.
