# Term lineage

## Problem

A position is a term and a `seq_no`, and identifies an entry only within one history. Old disks, `accept-data-loss`, `recover-cluster` and a restore that
starts again all create a second history, and a control plane with an old disk even issues the same terms twice. Each consumer had its own guess about whether two copies agree:

| Consumer | Guess | What it missed |
|---|---|---|
| Catch-up | A read of the log, or the starts of the last 128 terms | [A lower term behind a trimmed log](bugs/trimmed-log-suppresses-alarm.md), and any equal term number |
| A starting node | The origin in an unflushed no-op | A fork within one term, and a term that arrived as a snapshot |
| `recover-cluster` | Counters of saved states, unsaved terms, and exemptions for restores | [Writes to a first attempt](bugs/recovery-ignores-written-restore-attempt.md). It also [refused without a risk](bugs/recovery-names-idle-restored-copy.md) |
| The feed | Three comparisons of term numbers | Any equal term number |

## Decision

Each no-op has a random id, a copy keeps the list of its terms, and `lineage.Compare` claims only what two lists prove. An element may lack its id, and a list its oldest elements, because
0.4.0 drops both. So the result has two bounds: the last `seq_no` that is proven equal, and the first that is proven different. A property test compares them with whole logs, for complete and for degraded lists.

| Question | Chosen | Rejected |
|---|---|---|
| When ids are written | At cluster version 4 too. The id is a protobuf field that 0.4.0 ignores, and a manifest's element has one more JSON field | Waiting for `finalize-upgrade` would have left that period with neither an origin nor an id |
| What an append carries | The term of its preceding position, about 20 bytes, until the follower has the current no-op | The whole list grows without a bound. An element in the reply is not needed, because the follower can compare |
| When it is sent | If the receiver has registered with support for version 5 | The cluster version, for the reason above. A process that was rolled back drops such a frame, as if it were lost |
| What a cursor carries | 16 bits of the id per shard | 32 bits gave 6,205 bytes for 256 full shards, and a default nginx accepts 5,850. A cursor of another history passes with a probability of 1 in 65,536, and only if it also has the same term number and history id |
| Which copy `recover-cluster` follows | The one that loses the fewest committed entries, and among those the highest | The highest alone follows a later term that has only a no-op |
| What counts as a risk | A missing committed *write*. A copy reports the `seq_no` of its last one | Exemptions for no-ops and for restore attempts, which caused both bugs above |

## Wrong guesses

- **The lineage in catch-up replaces the origin.** It does not for an unlisted copy, to which no primary sends anything. The origin made such a node exit, and without it the node would have deleted the only
  copy of acknowledged writes. The same loss existed with two old disks, if the intact copy was rebuilt elsewhere before its node returned. So an unlisted copy now asks the primary before it is deleted.
- **The change removes more code than it adds.** Without tests, generated code and the merge of salvaged records, it added about 980 lines and removed 430. The comparison and its encoding are 350 of those, and the check of unlisted copies 150.
- **`divergence.go` can go.** The choice between two diverged *cluster states* is no question about logs, so 105 of its 167 lines remain. It now relies on the leaderships alone.

## The simulator

Every eleventh seed forks a shard in one of three ways. The reference is a hash chain over each copy's entries, which never reads a lineage. After a loss, the checks that need one history resume from the new primary's log when its no-op commits.
In 4,000 such seeds, they resumed 6,129 times, 3,645 diverged copies met a recovery, and copies raised 2,425 alarms, 203 of them while unlisted.

Ten mutations are caught, two of them only by the resumed checks. An eleventh, which skips the confirmation of reads after a loss, was not caught in 90 s of seeds and was dropped: it needs a deposed primary after the loss.

**The forks found three bugs.** At seed 8305, a write after a recovery was acknowledged with the result of another node's request, and was never applied. A request id starts with the first incarnation
of its process, which runs through `recover-cluster`, and both control planes had issued that incarnation. Such a node's entries now name their sender, as those of a gateway do, and a retry ignores the entries from before the recovery.
A new origin for each recovery was rejected, because a node drops the attempts of a lower origin, so every request in flight would time out. `TestRetryAfterARecoveryNeverGetsTheResultOfAnotherNodesRequest` fails without the fix.
That seed had first made a mutation look caught, so a mutation counts only once the same seeds pass without it.

At seed 79728, a page had omitted a key because it was written again, and the shard then lost that write but not the cursor's position. The consumer never got the key. A read now also names the last entry that caused an omission.
At seed 175824, a recovery lost an acceptance of data loss that no node had saved. The cursors of that history looked newer than the primary's state, and got 503 forever. They now get 410 unless their history id is above the primary's term.

## Limits

- Two copies that share no id are compared by term numbers, as before. That ends with the first term that both apply with this release.
- A seal reply has only a position. If a node of another history joins as a member, it can be promoted. The other copies then refuse it with an alarm and keep their data.
- A node whose unsaved term is from another history no longer exits. Its copy raises the alarm, and `status` names it.
- A restored index still decides by the snapshot's history id where a cursor of the original index resumes. Its primary then checks that cursor's term, if the snapshot must have it.
  [A later fix](tests/lineage-and-retention.md) covers a cluster that was started from images.
- A manifest grows by about 70 bytes per term.
