# A newcomer's walkthrough

**Model-labelled:** the reader was a language model, not a person, and it chose the mistakes and judged the messages. It had only `README.md`,
`CHANGELOG.md`, `docs/`, `deploy/` and the program's output. One run, on the release archive of `94e65a0`.

## Method

Five controllers, three nodes and a gateway ran with TLS on 127.77.5.x, from the example configurations, as the user `nobody`, with one directory
per host. There was no systemd, so each unit's `ExecStart` and signals were run by hand. `systemd-analyze verify` reported only the missing
`/usr/local/bin/syncset`. The units' sandboxing, `useradd` and DNS names were not exercised.

## Tasks

Every task was completed.

| Task | Result | Mistakes whose message named the cause |
|---|---|---|
| Deploy with a gateway | "No problems." | Duplicate controller or node name; `init` without `--tls-dir`; no CA file; wrong password; `http://`; a node's certificate on the gateway; a user change sent to the gateway |
| Record scans as a scanner, through the gateway | The documented statuses | No index; retention `90`; no routing; a read or overwrite by a scanner; a reversed grant |
| Follow the feed | `changes --follow` resumed, and the billing script counted each scan | No `read` role; wrong index; damaged cursor file; shard range too large |
| Back up and restore | A directory and SeaweedFS 4.18 in the same cluster; S3 also into a second cluster, with users | Missing flags; unwritable directory; no bucket; repeated name; restore over an index |
| Rotate a password, a certificate and the CA | Both passwords worked until revocation; SIGHUP changed the served certificate | Misspelled user; certificate for another host (in the log only) |
| Upgrade from `c95852f`, roll one node back, finalize | Of 286 serial writes, 284 got 201 and 2 got 503; the index had 284 documents, and `verify` passed | Early `finalize-upgrade`; early retention |

## Findings

| Finding | Change |
|---|---|
| The upgrade page said to install "as in deployment", whose commands also overwrite the configuration and certificates (found by reading) | `upgrade.md` says to keep `/etc/syncset` |
| `certs`, run outside the directory of `syncset-ca`, created a new CA and printed its usual message. The reload was refused only in the log, `status` showed no problem, and the node then failed to start | `security.md` says to check the log. The message was reported as a product fault |
| After a CA replacement, the workstation's `syncset-tls` stopped working, and the next renewal was signed by the old CA | `security.md` replaces both directories |
| A controller that had started with a duplicate name refused the corrected name, even before `init` | `deployment.md` says to empty its directory |
| `users set --grant` removed the user's other grants, which only `--help` said | `security.md` says so |
| The S3 bucket must exist, and the key file's format had to be guessed | `backup.md` says both |
| The billing script needs a `customer` field, which no example scan has | `change-feed.md` names it |

Not changed: the previous binary on finalized data says only `node.json has format_version 2, expected 1`, and a read-only repository with a misspelled
`base_path` registers and lists no snapshot.

## The second walkthrough, of release 0.5.0

**Model-labelled**, like the first. The reader had written none of the manual, and read source code only to install OpenSearch and to make the changes below. One run, at `1c5b6ab5`, on three cores.

### The README in a fresh clone

The module cache and the build cache were empty.

| Command | Result |
|---|---|
| `go run ./cmd/syncset dev` | Ready after 112 s, with the downloads. Both `curl` commands and the status page worked |
| `go install ./cmd/syncset` | 5 s, after that build |
| `go test ./...` | Passed in 11 min 26 s, while the clusters below used the same cores |

### The task pages

Six nodes, six controllers and a gateway ran with TLS in three zones, from the example configurations. They were separate processes in one network namespace, with the manual's host names.
The standby site had three nodes and its own CA. The `systemctl` commands were replaced by each unit's command line and signals, as root.

| Page | What was run |
|---|---|
| Parcels, queries, aliases, backup | All 40 requests gave the documented bodies. Snapshots and restores with a directory and with SeaweedFS 4.18, and the three recoveries from a mistake |
| Gateway, users, monitoring | A scanner's group through the gateway, a rotated password, a renewed certificate and a replaced CA. Prometheus loaded 24 rules and scraped a node and the gateway, and `SyncsetRackDown` became pending when a zone was killed |
| Change feed | Billing, the search consumer against OpenSearch 3.5.0, voiding and erasure |
| Standby | A start from an S3 snapshot, a promotion, a tail with one conflict, and the move back |
| Operations, runbook | Nodes and controllers added, removed and given empty disks. A lost zone, `recover-cluster`, old disks, `accept-data-loss`, a full disk, and three damaged copies, from which `salvage` returned 5,000 of 5,000 documents. `scripts/rehearse-runbook` passed in 197 s |
| Upgrade | From 0.4.0 one process at a time, back, forward again, and finalized |
| Import, export, migration | 5,000 documents from OpenSearch, compared and rolled back. `TestMigrationGuideUnderLoad` passed in 194 s |
| Load tests | `bench`, the small `rack-crash`, and `chaos --duration 5m`, which checked 565,540 operations under 47 faults and found no violation |

Not run: systemd, Kubernetes, Grafana, the load balancers, the snippets for client libraries, the conversion of older releases, the slice, moving a node, `relocate-controllers`,
and the runbook's diverged copy, unproven writes and slow node.

### What it found

| Finding | Change |
|---|---|
| The erasure selected no document if `customer.txt` ended in a line break, as a file from `echo` or an editor does. The page warned of that only after the command | The query trims line breaks and a byte-order mark. `TestDocumentedConsumersAcceptUnusualDocuments` fails without that |
| The erasure's `_forcemerge` got a 403 with the consumer's URL, and `jq` printed only `null` | `change-feed.md` names the grant, and says what `null` means |
| On secure clusters, the standby page gave only the replicator credentials. Its `curl` and `status` commands failed on the other site's certificate | A table of credentials |
| Every replicator between secure clusters logged "users are not replicated", although only `admin` was not | The message says "some users", and the page says to expect it |
| After the move back, the replicator exited with an error and the consumer's cursor was refused. Both are right, and the page mentioned neither | `standby.md` says so |
| The example configurations listed five controllers, and the manual installs six | They list six |
| The example gateway listens on loopback, where another host's Prometheus cannot reach it (found by reading) | `monitoring.md` says what to change |
| Controllers of 0.4.0 do not start with the example's `rack`, which only the changelog and `status` said | `upgrade.md` says when to add it |
| Four of eight slices of a small index were empty, although the reference promised equal shares | The reference describes the blocks |

With three damaged copies, `status` named two as damaged, and proposed the third one's node for `--allow-empty-primary`. [The next walkthrough](#the-third-damaged-copy) explains that.

### Files as users save them

184 variants of import files, a gateway's configuration, an AWS credentials file, a password file, a list of scanners, certificates and a key had other encodings, line ends, quoting and white space.
None was misread. Each gave the same result, stored a deliberately changed value as written, or was refused with its cause. The least helpful message is "no PEM certificate", for a file whose lines end in a lone CR.

## The procedures that the second walkthrough skipped

**Model-labelled.** This reader had also read the source code and the tests that create each fault. Clusters of three nodes and one or three controllers ran as separate processes on loopback, at `5143b8f8`.

### The third damaged copy

The first replica that reports damage leaves `in_sync`, because two members remain, and gets an empty replacement on its node. The other two cannot leave, and stay as damaged members.
`status` listed only damaged members. The first copy is no longer listed, but its node keeps its files.

The omission could cost data. With the same block damaged on two nodes and another block on the third, `salvage` returned 39,864 of 40,000 documents from those two, and all from the three.
An operator who salvaged only the named nodes would delete the last source of such documents with `discard-kept-copies`. `status` now also names the nodes whose copies are not in sync but have data.
`TestDamagedShardNamesEveryNodeWithSalvageableData` fails without that.

Those nodes get a sentence of their own, instead of joining the list of damaged copies. In one run the replacement had received 2,547 of 5,000 documents before its primary failed,
and `accept-data-loss` on that node continues from it, while the import needs an empty primary.

The proposed command is unchanged. It has `--allow-empty-primary` only if no live node has an intact copy with documents, and it keeps the old copies of every node, whichever it names.

### The other procedures

| Procedure | Result | Change |
|---|---|---|
| Unproven writes, with a creation, an update and a deletion | **Failed as written.** The salvaged file has the whole shard, so the update and the deletion conflicted with their documents' confirmed lines under either flag. `--replace-existing` also rewrote the 100 confirmed documents, and undid a later write to one | The runbook selects the unconfirmed lines first. All three writes were then applied, and the later write stayed |
| `relocate-controllers`, with all three moved | Worked, but "give the nodes those addresses" needs restarts, which the section forbids. After the first node's restart, 1 of 3 shards was unavailable until the second's. Restarting all at once took 0.7 s. With one address unchanged, no restart was needed | The runbook says when and how to restart |
| A diverged copy | The lost creation and deletion returned, and the conflicting write was listed | The runbook says that the import then exits with an error |
| A slow node, paused for 90 ms of every 100 | Named and drained, and `bench` found no lost write. Without a spare node, the drain waits | The runbook says so, and adds `undrain` |
| Moving a node | Worked | The page mentions the configuration |
| Conversion from 0.1.0, 0.2.0 and 0.3.0 | Each kept its 3,000 documents, was finalized and passed `verify` | None |
| nginx and HAProxy with TLS, 300 creations each while a node was killed | 599 got 201 and one got 503, and the index had 599 more documents | `gateway.md` lists what to edit in the files |
| The steps that `9cdd50fd` reworded: voiding, erasure, a replaced CA with a gateway, and a standby's credentials, failover and move back | Each behaved as its page says | None |

Not run: a gateway during `relocate-controllers`, the erasure in OpenSearch, Prometheus's scrape of a gateway from another host, `export --slice`, the six controllers of the example configurations, and adding `rack` after an upgrade.
