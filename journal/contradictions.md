# Contradictions between documents

A model-labelled list of the promises of `99148f8` found 23 pairs of statements that contradict each other. The numbers are that list's.

## Behaviour

For these, the stronger statement should become true, or be shown to be impossible. None of them changed the product's behaviour.

| # | Stronger statement | Result |
|---|---|---|
| K1 | A deposed primary's writes are never acknowledged once a higher term exists | **Impossible.** Every member fsyncs a write, and the primary is paused just before it sends 201. A new term commits, and the primary resumes. No check can be atomic with sending. P4 states what holds: the successor has that write |
| K2 | Without a controller majority, such writes are refused | **Impossible.** A replica that fails after receiving the entry may be promoted with it, so "not applied" would be a guess. The write times out, which the brief's own second promise allows |
| K3 | A write stays readable after any crashes, pauses and partitions | It is never lost, but it is readable only while a primary may serve. A sealed primary cannot know whether its successor was committed, so answering would break P3. Needing one more than a majority after an outage is the price of tolerating an old disk. The guarantees list both costs |
| K4 | It never loses an acknowledged write | **Impossible** when every in-sync disk is lost or old. The README says "built never to", and links to the exceptions; the fault model has the limits. Only a command named `accept-data-loss` promotes a non-member |
| K5 | No read shows part of a group | True of one page. Pages are read at different times, and nodes keep no state for a reader, so a group's second document can be replaced between them. A snapshot per reader would be a feature. The guide now says so |
| K6 | The feed returns every write | A consumer that is further behind than the log needs versions that no copy stores. Keeping them for an absent consumer would fill the disks. The page and the help now say what is omitted |
| K7 | Expiry is at most an eighth late | **Impossible** together with "never sooner": a leader cannot tell a long pause from a clock jump, so it counts neither. The guide names that delay |
| K11 | Lost files never cause a wrong answer | True from `finalize-upgrade` on. Before it, the previous release must be able to open the directory, and it would leave the record of the log's range outdated |
| K12 | A node repairs a lost catalog | True of a running node, also for both files: `TestValidationRepairsTheManifestAndTheCatalog`. A first rewording wrongly limited it to one. **Impossible** at a start without both: no other file says which copies were damaged or have lost their manifest, so serving from the rest could lose writes |
| K14 | A gateway's clients do not wait for a slow node | **Impossible** for a shard that needs that copy for `min_in_sync_copies`, by P7, or [for a second rack](bugs/slow-removal-leaves-one-rack.md). The page now says so |
| K15 | Acknowledging on two copies ends at `--rebuild-delay` | **Impossible** together with the promise that a slow node does not set its shards' speed: a copy that is slower than its shard's writes catches up only if they slow down. `min_in_sync_copies: 3` chooses that. The guarantees now say what the README said |
| K16 | `--memory-budget` is the process's memory | **Impossible** together with the limit of 100,000 connections, which hold 2.9 GB under any budget. Counting them would refuse clients that `99148f8` serves. The help now says what the API page said |

One more bound comes from a fix. A primary cannot both remove a failed replica after `--failure-timeout` and keep a healthy one whose replies queue behind uploads for longer: until a reply
arrives, it sees the same in both cases. Removing healthy copies leaves acknowledged writes on fewer disks, so [it waits longer](bugs/saturated-link-removes-copies.md) while it has evidence of saturation.

## Unmarked writes from before `finalize-upgrade`

The stronger statement is that `recover-cluster` names every copy that holds an acknowledged write which its shard has lost. [A script](tests/unmarked-writes-and-abandoned-runs.md) broke it at cluster version 4: a copy left `in_sync` with a write
but without its commit mark, the members acknowledged the write, and all of them returned with old disks. The loss itself is K4. With one member's disk intact, that member has the mark, and raises the alarm.

**Impossible** together with the promise that a recovery after an ordinary failover needs no `--accept-data-loss`. This argument is model-labelled.

- The logs are the same as after a primary that was deposed with a write which reached no replica. Only the kind of the promotion tells the two apart: whether a verified member answered.
- At version 4, no controller may record that. A controller of release 0.4.0 applies the same command, and may become the leader or the only release after a rollback. All controllers may even have run 0.4.0 at the time.
- The nodes cannot record it in its place. The copy's node was absent, and the members may run 0.4.0. Nor can it be derived later, because the upgrade restarts every node and so replaces every verified incarnation.

So this release can name such a copy in both executions or in neither. Naming it in both would be possible, for example if `finalize-upgrade` recorded every shard's term as unverified.
That would ask the operator to accept a loss, and warn of unproven writes, after failovers without any old disk, which [was itself a bug](bugs/second-recovery-asks-for-data-loss.md). It would also miss a copy that returns before the finalization.
From version 5 on, the promotion is recorded, and the copy is named.

## Wording

K8 (ids in tombstones), K9 (the end of an export), K10 (`/_syncset/live`, which needs no credentials and stays 200), K13 (`remove-node`), K17 (nginx tries one node), K18 (the order of restarts), K19 (`verify`),
K20 (default `_source` options are accepted), K21 (the hash of a line), K22 (409) and K23 (one member, one controller) now read the same in both places.
