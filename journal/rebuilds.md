# Rebuilds that send only what is missing

An interrupted transfer started again from its first byte, and a copy that returned after its log was trimmed received all of its data again. At 100 MiB/s, a node of 5 TB needs 13 hours for that, even if it missed only one day.

Both now use one mechanism. The target lists the tables that it has staged, by hash and size, and the sender omits those bytes. [full-nodes.md](full-nodes.md#resuming-a-rebuild) has the design and measurements of resumption.

## Changes in the port

- The offer of version 3 needs cluster version 5. Before that, a failed transfer deletes what it has staged.
- A complete staged table is followed by a sync of the directory, which restores had gained meanwhile.
- A node discards staged tables once its disk is full, because no further attempt may come that would notice it.
- The original discarded them when the node's state did not list the copy. A restarted node's state can be older than the copy, so that state must now also have issued the copy's id.
- The previous release named a restore's staged files differently. A node that is upgraded during a restore downloads them again.

## A returning copy

The primary replaces such a copy by an empty one under a new id, and the node keeps the outdated copy until the shard is complete. Before it accepts an offer, the target stages that copy's closed partitions.

| Option | Result |
|---|---|
| Repair the outdated copy in place | Rejected without a prototype. It would be neither its old nor its new state meanwhile, and it may hold the only trace of lost writes |
| Copy the tables locally | Rejected without a prototype. It saves the network, but needs the space and the disk writes of a whole rebuild |
| Hard links (chosen) | They need no space, and the outdated copy stays whole. The protocol and the control plane do not change |

We feared that the paced deletion of the outdated copy would truncate the shared files. It truncates only a file without links, and a table is linked only while its version is held.

With [one exception](#which-links-need-no-check), the target reads each linked table to check its hash. A bad one fails that attempt, and the copy then links nothing more, since it would otherwise link the same file on each attempt. A damaged copy is not linked at all.

With real processes, a node that missed 9% of a copy of 17.8 MB received 2.03 MB, or 11%. Partitions were 1 MiB. [A later test](tests/rebuilds.md) measured copies of 300 MB, also with overwrites.

## Runs instead of hashes

Hashes failed with overwrites. Each copy cleans a partition at its own time, so the files differ, and so do all files of the open partition.

| Option | Result |
|---|---|
| A log entry that makes all copies clean at the same `seq_no` | Not built. It does not help a node that is down during the cleaning, nor the open partition |
| Send a bitmap of the `seq_no`s in each run, and let the target filter its own | Not built. It is exact also after a purge, but both sides read and the target rewrites the whole copy |
| Keep the target's runs, and send the records after them (chosen) | Nothing is read on the sender but the one run that spans the boundary |

The target offers **bases**: the staged first runs of its outdated copy, and of the last interrupted transfer. A base through B gives the right copy together with the sender's records after B, on two conditions.

1. The sender's lineage contains the position of the base's *copy*, not only B. That copy's merges have removed records that entries after B replaced.
2. The sender's purge and expiry horizons are at most B. Its merges remove an invisible record if none of its own earlier runs has the key, but the base may still have it.

The run that spans B goes through the record stream, without its older records. That stream cannot resume, so the run is sent as files if three quarters of it are new.

`TestRandomIncrementsMatchModel` mixes forks, purges, expiries, force merges, interruptions and new senders. It fails without either horizon, and without the lineage.

These are single runs on real processes, with 10,000 documents of 8 KB, copies of about 95 MB and partitions of at least 2 MiB. `verify` passed after each. The node missed the last 8% of the writes, which with overwrites are more than 8% of the copy.

| Sent, in % of the copy | Hashes only | With bases | Goal |
|---|---|---|---|
| Return, only new documents | Not run | 8.0 | 30 |
| Return, 30% overwrites | 17.5 | 9.4 | 30 |
| Return, 60% overwrites | 63.8 | 16.5 | 30 |
| Return, 60% overwrites, no closed partition | 100 | 15.3 | 30 |
| Primary killed at 30 to 95%, 60% overwrites, a different memory budget on each node | 124 to 128, in 3 runs | 100.0 to 100.3, in 5 runs | 110 |

The first runs of the last row proved nothing: with equal budgets and one client, all copies flush and clean at the same entries, and their files are likely equal. With different budgets, 13 to 35% of the bytes differed.
A new primary still repeats the interrupted run if its own differs. The largest file there was 11% of the copy, and a copy without a closed partition can be one run.

## Which links need no check

Checking every link made [a return as slow as reading the whole disk](bugs/returning-node-reads-all-tables.md). A catch-up from the log checks nothing, so a rebuild in its stead need not either.
The difficulty is the next rebuild. If the new copy turns out to be damaged, the outdated one still has the same file, and no damage flag.

| Option | Result |
|---|---|
| Trust every copy without a damage flag | Wrong. On real processes, a third copy linked the file for which the second had been replaced |
| Also mark the copies that share a table with a damaged one | Rejected without a prototype. The flusher commits the flag, so a crash can lose it after the control plane has replaced the copy. An intact copy that `salvage` needs could also be marked |
| Trust only the node's newest copy of the shard | Rejected without a prototype. It has the same crash, and a lack of space can delete the damaged copy before the outdated one |
| Skip the tables that the scrub has checked recently | Rejected without a prototype. It needs a durable record per table, and the scrub takes two weeks |
| The cluster state names the copy that a new one replaces | Not built. It would outlast a restart of the target. But the primary's request for a rebuild does not tell damage from a trimmed log, so both messages would change |
| Trust a copy that has answered its primary in this process, for its direct replacement (chosen) | No format or message changes. Whatever a crash loses leads to more checks |

A node answers no primary before it has registered, so that answer shows that the control plane still listed the copy, as undamaged. That is the condition for a catch-up from the log.
Each copy has one direct replacement, and a damaged copy is never trusted, so a repair cannot loop. Damage that is found in the outdated copy during the transfer ends the trust, and fails an attempt that has relied on it.
A diverged copy is not trusted either, although the hashes never protected against it: the lineage of a base does.

## Replicas as senders

We guessed that replicas would add nothing, because the 8 peers of a lost node hold both its shards' primaries and their replicas. But the primaries are spread unevenly among those.
`BenchmarkTransferDurations` runs the real planner on 24 nodes with 3,000 shards and 5 TB each, and shares each node's rates fairly among its transfers. It models no disk and no client.

| At 100 MB/s into each node | Hours | Lower bound |
|---|---|---|
| A lost node, primaries only | 3.4 to 3.6, by the model's time step | 1.98 |
| The same, if a node may send 200 MB/s | 2.4 | 1.98 |
| A lost node, with handoffs to idle replicas (chosen); 412 handoffs, with the later balancing | 2.14 | 1.98 |
| From 24 to 36 nodes: 3,005 copies | 9.95 | 9.26 |

A service that returns tables by hash from any member was not built: cleaned partitions have no common hash. A handoff needs no new protocol, and works with both releases.
The planner adds the copy first and counts it against the replica's node, and hands off in its next pass. The other order would hand off every waiting shard, since none would yet count.

One run of `syncset scenario node-rebuild --copy-size 400MiB` at `e3e4caa`, on an idle machine with 12 nodes and 3,000 requests/s, rebuilt 2.6 GB on three nodes in 8.3 s. That is **104 MB/s each, at 1.28 times the p99**.
It had no error or wrong answer, but a time limit ended its read-back. The fill and its merges take three minutes.

Before [the pacing tolerated bursts](background-pacing.md#bursts-that-jobs-do-not-cause), on a machine with a load average near 200, one run of `syncset scenario node-rebuild --nodes 6 --shards 4 --copy-size 120MiB` gave 20 MB/s, near the minimum of the pacing by write latency, at 0.86 times the p99.
Three runs with 24 shards of 300 MiB on an idle machine were ended after 110 s, while they still waited for the merges of their fill. The cause of that wait was not examined.

## Two copies of 10 GB down

`syncset scenario two-copies-down --copy-size 10GiB --duration 8s --baseline 3s --warm-up 2s` ran once, on 32 idle cores, with 3,000 requests/s on the one shard. Its four outages killed both replicas, or the primary and a replica.
The longest waits of any request, from the kill until after the return, were 114, 113, 94 and 107 ms. Only the clients of the killed nodes saw errors, and nothing was lost.

## What is not built

- After [a purged deletion](bugs/cleaned-partitions-are-sent-again.md), only equal files are kept.
- The manifest of an interrupted transfer is in memory. If the target restarts and the primary changes, only equal files are kept.
- On a disk without room for a second copy of the shard, the node still deletes the outdated copy first. It could report that copy's size as already received.
- A target that restarts during its return reads the bases of its unfinished copies, to check their hashes.
