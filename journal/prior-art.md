# What we take from PacificA and OpenSearch, and where we differ

Sources opened: the MIT reading group's summary of PacificA (dsrg.pdos.csail.mit.edu/2013/06/06/pacifica), a second
summary of its lease mechanism (lmlphp.com/user/77294/article/item/2042650), and the requirements' survey of
OpenSearch, Kafka and Pegasus. The full paper was not available. `ReplicationTracker.java` was read in part.

## Taken

| From | Idea |
|---|---|
| PacificA | Data replication and configuration management are separate; only the second needs consensus |
| PacificA | Commit needs every member, so any member can be promoted, and a new primary commits its whole prepared list |
| PacificA | A candidate catches up without delaying writes, and only then joins |
| `ReplicationTracker` | Local and global checkpoints; tracked, pending and in-sync are three states, and a pending copy holds the global checkpoint still (our `stageRequired`) |
| `ReplicationTracker` | Only persisted positions are reported |

## Different

| Topic | They | We | Why |
|---|---|---|---|
| Fencing a primary | PacificA: leases, with a grace period | Seal the members, then commit the term | A pause or clock jump must not matter |
| Reads | PacificA: under lease. OpenSearch: any copy, uncommitted data visible | Committed state, after a confirmation round | Linearizable without clocks |
| Order | OpenSearch replicates out of order and fills gaps with no-ops | A gap-free log with a preceding-position check | Resync is then the ordinary append path |
| Rollback | OpenSearch rolls the engine back to the global checkpoint | The engine gets only committed entries | Only the log's tail is ever truncated |
| Retention | OpenSearch: a lease per copy | One log per node, by size and age | One fsync for all copies |
| Old disks | Neither detects one | Incarnations; a restarted member is unverified | P6 |
| Retries | OpenSearch can apply a forwarded request twice | Request ids in the log | P8 |
