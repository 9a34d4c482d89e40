# Atomic groups

## Problem

A scan and its state were two requests to two indices. That costs twice the requests, and a crash between them leaves a scan without
its state until the scanner retries.

## Options

| Option | Verdict |
|---|---|
| One log entry that holds several writes | Atomic by construction, but every document needs its own `seq_no` for `if_seq_no`, the feed and partitions. Not built |
| A commit marker after the entries, and a new primary discards a group without one | A new primary must keep its whole log, because it cannot know what has committed. Not built |
| A flag on each entry but the last, and no boundary ever falls at a flagged entry | Chosen. It adds no byte: the flag shares the byte of `HasRouting` |

Checkpoints need no rule of their own. If appends and log records end only between groups, every local checkpoint does, and so does their
minimum. The Spin model confirms this in 4.6 million states, and finds a half-committed group if either rule is dropped. `applyCommitted`
asserts it in production.

## Cases that needed a decision

- **Lookups.** The engine may answer for a prefix of a batch, to bound memory. Staging the entries between lookups would let an expiry entry
  slip in after an item was evaluated. The primary instead collects the documents over several lookups and evaluates the group in one step.
- **Size.** 16 updates of 16 MiB documents fit the request limit and would produce 256 MiB in one append. A group whose updates produce more
  than 32 MiB is refused whole with 413. A plain `_bulk` of that shape used to succeed, so CHANGELOG.md names it.
- **Retries.** After a failover the logged items get their logged results. An item that wrote nothing at first, such as a conflict, is
  evaluated again, and could now succeed apart from its group. It is answered "not applied" instead.
- **Items that fail by themselves** (a conflict, a malformed document, a missing permission) do not undo the others. A late state's 409 must
  not undo its scan.

## Checks

Half of the simulator's requests with several writes are groups. After every apply on every copy, each other write of a group must be applied
too, or be one that writes nothing. The check uses the clients' requests and ignores the flags. Three mutations are caught.
