# Following the manual, and reading the tools

A model-labelled walkthrough by a reader who wrote neither the manual nor the tools. It began at `714f834`.

## What was followed

| What | How | Result |
|---|---|---|
| The README | A fresh clone with empty build and module caches | `dev`, both `curl` commands and `go install` worked. `go test ./...` passed 79 packages in 4.5 minutes, with `-p 2` on a busy machine |
| `scripts/rehearse-runbook` | As it is | Failed at the full disk; passes now |
| Deployment, security, gateway, parcels, operations, monitoring, backup, feed, import, load testing | 7 nodes, 6 controllers and a gateway with TLS. Each had its own network namespace, host name and `/etc`, and ran as the user `syncset` without capabilities | The table below |
| Replacing the CA | Three rolling restarts under 200 requests/s | No lost, stale or wrong answer; longest wait 137 ms |
| Upgrading from `4e7be89`, with a gateway, and a rollback of two processes | The same load | None either; longest wait 25 ms. The old cursor file and repository continued |
| All three copies of a shard corrupt | The runbook's four steps | The export's hash was as before |
| S3 with a credentials file; nginx and HAProxy | SeaweedFS 4.18; the files in `deploy/` | Worked |
| Flags, metric names and links | Compared with `--help`, `/metrics` and the headings | All exist |
| 140 variants of a configuration file, two import files, a password file, a list of names and an AWS credentials file | Other encodings, line ends and typing errors | None was misread. Each rejection had a message |

## What failed

| Finding | Change |
|---|---|
| With the deployment page's variables, `export --from-opensearch` sent the cluster administrator's password to an OpenSearch URL without credentials | It ignores those variables |
| With one full disk, `status` said that the shards with only a replica there served writes. They refused them too. A test expected the wrong answer | The shard counts as refusing, and the test expects red |
| The rehearsal took the exit status of a red `status` for its own failure. CI does not run the script | It waits for the full disk's message |
| `syncset dev` overrode the `memory-budget` in its nodes' `--config` | It passes its default only if no source has a value |
| After a drain and a disk replacement, the node stayed drained, so `status` never cleared | The procedure and the rehearsal have `undrain` |
| A removed node exits with 1, so its unit would restart it forever | The procedure disables the unit |
| A node that was added without `--repository-path` made the next snapshot fail | The procedure says so |
| The gateway refused `admin`, the only user at that point of the manual | The page creates a user |
| The feed's procedures used `$URL` and `$SEARCH_URL`, which no step had set. `curl` ignored `SSL_CERT_FILE` beside `SSL_CERT_DIR`. A name with a line break matched no customer | The page sets them, and trims the name |
| By reading: an interrupted `isolate` left its machine cut off, and the consumer retried a URL without a scheme forever | Both fixed |
| The rehearsal's nodes, and one of `background-work.sh`, took the new default budget of half of the machine | They get 1 GiB again |

A wrong guess: three corrupt copies once seemed to serve a whole export. Stopping all three nodes with SIGTERM had first moved the small shard to other nodes.

## The fixture of version 3

Constants in the test would have needed the writer's cursors and uuids. So the archive holds requests without an effect, with the selected fields of their responses, and each later version must repeat them.
It lacks a Raft snapshot, which needs 1,024 entries; a node's `cluster-state` has the same message. It also lacks staged tables and a slow node's record, which a restart discards or may discard.

## What is left

- **One full disk stops the writes of every shard with a copy on it** until an operator acts. Nothing had moved after 70 s, with a `--rebuild-delay` of 60 s and room in the rack. A drain works.
  Treating such a node as draining would be a new placement rule. The README lists the limit.
- `bench --url` sends `SYNCSET_USER` and its password to any URL. It cannot know beforehand that the URL is another cluster's.
- The units ran through a script that executes their `ExecStart`, so systemd's sandboxing is still untested.
- Not followed: a real OpenSearch, as source or as search cluster; instance roles and KMS; the clients' code samples; the runbook's slow node, slow controller and waiting index; the standby page.
  The API page was only sampled.
