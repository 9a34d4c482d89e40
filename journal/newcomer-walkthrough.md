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
