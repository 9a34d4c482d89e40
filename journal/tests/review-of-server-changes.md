# Review of the server changes since `c95852f`

This is a model-labelled review, by a model that wrote none of the code. It read the server at `c62db92` for faults that lose data, give a wrong
answer, leak or stall, mainly where features meet. A test counts as evidence here. "By reading" means that none was run.

## Faults that were fixed

| Fault | Evidence | Fix |
|---|---|---|
| A node whose disk hung while it saved a cluster state stayed the primary of a new shard that it never started. An idle node syncs no log, so it reported no stalled disk. It also never learned of its own eviction, so nothing made it fail readiness | Writes to the new index had not completed when the test was ended after 100 s | `d91114e`: a save that takes five failure timeouts counts as a stalled disk, and fails `/_syncset/ready`. The test now takes 5 s |
| A manifest was renamed, and opening the directory for its sync then failed. The flush or merge deleted the tables that the manifest listed, so the copy was damaged at the next start | An injected `EIO` damaged the copy in both a flush and a merge | `011e20e`: the directory is opened once, before the rename |
| A closed view waits for reuse, and its cursors kept the last value that they had read, with its whole chunk. Up to 256 views held large documents outside the memory budget until the next commit | The table below | `dac833f`: closing a view releases the values |

Peak resident memory in MiB of one node with `--memory-budget=512MiB` and 48 shards of one 15 MiB document each. The node was restarted before each
figure. These are single runs on a busy machine, and some requests were refused or timed out.

| Request over all shards | Clients | Before | After |
|---|---|---|---|
| `_search?size=1` | 1 | 1,067 | 497 |
| `_search?size=1` | 8 | 1,141 | 514 |
| `_mget` | 1 | 978 | 469 |
| `_mget` | 8 | 1,985 | 829 |
| Change feed | 1 | 887 | 497 |
| Change feed | 8 | 1,400 | 648 |

## Faults that remain

- **Concurrent reads of very large documents still exceed the budget**, by 62% above. The likely cause, which was not profiled: each of 32 workers
  decompresses a whole chunk before it knows the document's size. A fix would charge large chunks to a semaphore.
- **An incremental snapshot inherits a part with flipped bits.** With one bit flipped in a stored table, the next snapshot was `SUCCESS`, and its restore
  failed with the part's name. No wrong data is served, but every snapshot is affected until that table is merged or expires. Reading all reused parts would
  cost each snapshot the reads of a full restore, and reading a sample only shortens the exposure. The manual now states the limit.
- **The loss of only the newest log segments is not detected.** All three nodes were killed, and one lost the newer half of its segments. An index with three
  copies kept 150 of 150 documents. An index without replicas kept 123 and was green. This is the silently old disk of the fault model. Detection needs a
  record of the newest segment outside the log's directory.
- **A node whose disk hangs during a save applies no further state** until the disk returns. A client that ignores readiness gets old routing there, and a
  revoked password still works, as on a node that is cut off.
- By reading: a saved state that has grown to two thirds of its file needs a larger one. On a disk without a free block, a save that cannot wait then ends
  the process, although the value would fit. The startup reserve covers the restart.

## Suspicions that were refuted

These tests were run once, and are not in the repository.

| Suspicion | Test and result |
|---|---|
| A snapshot transfer between the releases fails, or prevents a rollback | The upgrade test with `--log-segment-size=64KiB --log-retention-size=1` passed. Its rebuild of a new node from released ones sent 12 snapshots, and the senders had counted 14 after the reverse rebuild. The copies' checksums were equal after both |
| `recover-cluster` breaks a running snapshot or restore, a gateway or a feed cursor | With a retention, and all requests through a gateway: one recovery during a snapshot, and two during restores, one of them after all nodes were killed. The snapshot completed, both restored indices equalled the source and accepted writes, and the earlier cursor returned exactly the 5 later changes |
| The role `create` reaches stored documents | The feed, export, scroll (also with an administrator's scroll id), `_snapshot` and `_forcemerge` answered 403. A scroll over all indices returned no shard |

By reading:

- Tables are durable before the manifest that lists them, and are deleted only after a later manifest is durable and their last view has closed.
- A merge keeps an invisible record while an earlier run has its key. Expired runs are planned as one group from the first run on, so deleting them uncovers nothing.
- A read captures its buffers, tables and horizons under one lock, so it sees an atomic group whole.
- A restore never makes a partition older. Open and unstamped partitions are stamped afterwards, and a negative stamp is only compared and subtracted.
- A recovery can set the retention clock back, which only delays expiry.
- A copy is deleted only if it is unlisted, its id was issued by this history, its shard has all working members or is deleted, and it is not kept. The scrub deletes nothing.
- New entries, read kinds, offers and admin requests wait for the finalization.
- No new path acknowledges a write above the primary's applied position. Shutdown, `recover-cluster` and the overload timeouts give an unknown outcome or a certain refusal.
- Polling ends on a peer's loss, on disk reads and on high latency, and starts its deferred sync when it ends.

## Not read

The failure detector's evidence and suspicions, placement, relaying and the data plane's framing, the witness checks, the transport, most of the controller
(sessions, membership, relocation, reset), the S3 store, salvage, the checksum scan, the write buffer and row cache, the compactions of the released format,
password hashing, most of `httpapi` (catalog, mappings, monitoring, operations, `rest`), the status page, `cmd` and the tools. Changes after `c62db92`
were not read, except in flow control and the receipt of Raft requests.
