# Restores in the simulator, and the ages of restored documents

## Reads during a restore

A search skipped the shards that had no primary yet, because a new shard is empty. A restored one is not, so `_count` answered 200 with no documents until
the placement. Gets, exports and the feed were right, since they always ask the shard. `_cat` showed 0 documents for a restoring or damaged copy, and now shows none.

## Ages

All indices share one retention clock. It ran on while an index had no retention or was being restored, and the old stamps then expired documents at once.

| Option | Verdict |
|---|---|
| A log entry that shifts the stamps | Not built. Repeating it after a failover needs a marker in the copy's summary, and so a new manifest format |
| Record the committed clock when the retention is set | Not built. It can be a minute behind the leader's reading, which is more than the shortest retention |
| `Index.age_pause`, ended by the next tick | Built |

One formula covers both cases, and a snapshot stores stamps without the pause. The pause covers the whole index, so a shard that is restored early
expires nothing until the last one is.

## A restore without copies

A shard serves nothing while it is restoring, so the leader can unlist all its copies and place it again. It does that when no member can be promoted, now or
within the rebuild delay.

## The simulator

Every fifth seed creates its indices from a random snapshot of several terms, with tombstones and stamped partitions, and may wipe all disks of a restoring
shard. The snapshot's entries become the start of the checker's history, so every existing check compares with them. The model replaces the repository and the
backup service, and does not cover the HTTP layer's choice of shards.

| Found | Seeds of 20,000 with restores | Fix |
|---|---|---|
| The primary trimmed its no-op. Each replacement copy then loaded the snapshot, could not catch up, and was replaced, for ever. `4e7be89` has this code too | 5 | A copy applies nothing after the snapshot until the restore ends. Restarting the restore instead, the first fix, needed version 3 and left 3 seeds failing |
| After `recover-cluster`, two live members of which one was never verified blocked both a promotion and a restart | 17 of the first 4,000 | The restart counts witnesses as a promotion does |
| A finalization did not make the leader look at the shards again | 4 | It does |
| A feed cursor kept an old term after a read through a node that did not know of the finalization | 1 | The term becomes unknown |

Reading the recovery code found one more. A control plane that was recovered from a state in which a shard was still restoring could have restarted that
restore, and discarded acknowledged writes. A node now saves the end of a restore before it serves the shard.

## Tests

| Fault | Test | On `4e7be89` |
|---|---|---|
| Reads during a restore | `backup`: `TestRestoringIndexIsNeverReadAsEmpty` | `_count` is 200 with 0 documents |
| `10s`, `null`, `10s` | Scenario `retention_set_again` | The document is absent |
| A slow restore | `backup`: `TestDocumentsDoNotAgeDuringARestore`; scenario `restore_does_not_age_documents` | 0 of 400 documents at an age of 1.6 s |
| All disks are wiped | `backup`: `TestRestoreStartsAgainAfterTheLossOfAllDisks`; scenario `restore_after_loss_of_all_disks` | Still 503 after 90 s |
| Wrong rules | The mutations "serve a shard whose primary has loaded its snapshot", "end a restore before all members have loaded the snapshot", "let an empty copy of a restoring shard take a role", and two about ages | |
