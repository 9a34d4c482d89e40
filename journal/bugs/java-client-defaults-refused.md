# The Java client's default requests got 400

**Found by** a model-run reading of other stores' bug reports. The `RestHighLevelClient`, which Kafka Connect uses, writes out many options that its user has not set. Even its check that an index exists was refused.

**Fix.** The client's request converters and the `toXContent` methods of its requests were compared with syncset's routes. A value that changes no result is accepted, and any other value of the same option still gets a 400.

| Request | Now accepted |
|---|---|
| Every route with an index expression | `ignore_throttled` |
| Search | `batched_reduce_size`, `ccs_minimize_roundtrips`, `pre_filter_shard_size`, and `false` for `explain`, `profile` and `track_scores` |
| Queries | `boost` of 1, `adjust_pure_negative: true` |
| `_mget` | Null members, and the version -3 |
| `_update` | `doc_as_upsert` in the URL, which is implemented |
| Repositories, snapshots and restores | The repeated names, null `metadata`, empty `settings`, the default index options and `storage_type: local` |

Ignoring every unknown option was rejected, because a misspelled one would then change a result silently.

**Other clients.** opensearch-py 2.5.0 was run against a node, with its bulk, scan and reindex helpers, sniffing and its document and search classes. Nothing was refused. The Go and JavaScript clients have tests.
The Java client itself could not be installed, so its requests are written from its source, and its parsing of the responses is untested.

**Tests.** `internal/httpapi/testdata/client_defaults.txt` and `TestSnapshotRequestsWithTheJavaClientsDefaults` fail without the fix.
