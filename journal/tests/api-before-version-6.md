# Clients and connectors, at `e18683ba`

A model-run test. Each script showed its bug in at least 3 of 3 runs, and passed with `--control`. None takes a minute.

## Finds, worst first

| Script | Promise | What happens |
|---|---|---|
| `replace-existing-applies-late-batch` | I6, I1 | A gateway dies during a brief packet loss. After `import --replace-existing` has exited with 0, its first batch arrives, reverts 1,000 documents and undoes an acknowledged void. Needs root, `nft` and `ss` |
| `changes-import-drops-write-after-restore` | I9 | The import of a change file that spans a restore keeps the undone mistake, drops the later write, and exits with 0 |
| `keep-existing-stores-oldest-change` | I4, I6 | With a change file, `--keep-existing` stores each key's oldest version, revives deleted scans, and exits with 0. The manual mentions only the skipped deletions |
| `changes-into-pipe-skips-after-kill` | F7 | `changes --follow \| import -` holds partial batches for ever, and a stop loses them. The manual shows no pipe, and warns of none |
| `stored-fields-omit-values` | R7, R8 | Values in arrays of objects, under dotted names and in multi-fields are silently missing. Not compared with a real OpenSearch |
| `scroll-of-routing-values-stops-at-413` | R10, L4 | With 12 MiB documents and a 64 MiB budget, a scroll of two routing values gets a permanent 413 |

The second and third resemble the known imports that overwrite or revive writes, but their causes are outside `conflicts.go`.

## Covered without a find

The fault runs used SIGKILL, SIGTERM and SIGSTOP on one to three processes at once, and one controller that never failed.

| Test | Size | Checked |
|---|---|---|
| Writers, three feed readers, scrolls, `export`, `import --replace-existing`, `changes` and the example consumer, beside faults of nodes and gateways and `_forcemerge` | 3 runs, 270 s, about 340,000 items; 6, 40 and 300 shards; also small budgets and logs | Order per key, "not applied", at most once, `caught_up`, whole groups (also under expiry), each document once per scroll, and the final copies and invoices |
| Bulks with repeated keys, all actions, external versions and `if_seq_no`, against a sequential model, beside node faults | 90 s through nodes and a gateway, and 80 s through the supplied nginx and HAProxy with TLS; 1.4 million items | Each status, result, version and returned source; no part of a group in `_mget` or a search |
| Unusual ids, routing values and whitespace | 308 pagings of up to three indices | Update merges, export and import byte for byte, `from`, `search_after`, scrolls and slices |
| Documents of 16 MiB, 100 levels, and very long numbers | Default and 64 MiB budgets | Export, import, changes, the consumer and scrolls |
| Truncated chunked, gzip and sized bodies; unread bodies | 12 requests | Nothing is stored from a truncated body, and the connection stays in step |
| The variants script on two import files and a configuration file | 84 variants | No silent misread. Files with only CR line ends, and `_version` as a string, are rejected |
| The JavaScript client | Plain, gzip and sniffing; no faults | Document calls, and the bulk, search and scroll helpers |

## Not covered

`opensearch-go`, `opensearch-py` and the real elasticdump; the consumer's `SEARCH_URL`; grants; controller failures; partitions under load; full disks and power cuts; the 410 causes `purged` and `expired`, whose code was only read; mixed versions.

## Leads, from reading only

- A late batch of `import --keep-existing` can revive a document that a client has deleted since.
- `syncset changes` is killed after printing a shard's first page but before saving its cursor. If a printed key is deleted and purged before the next run, the file keeps it, without a 410.
- A repaired state with a lower timestamp counts as superseded if it is in a later change file than the wrong one. The reference allows this, but the import exits with 0.
- `changeOrder` keeps an entry for every key above version 1, so its memory grows with the file.
- A cursor that is read through an alias gets 400, not the 410 `recreated`, after its index is recreated.
- A small `_bulk` that names one index both directly and through an alias is silently no atomic group.
- An export that fails in its flags or configuration writes no `INCOMPLETE EXPORT`, so `export | import -` ends with status 0.
- A feed page that is saved as one line, with `changes` and `cursor`, is imported as one document.
