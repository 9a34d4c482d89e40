# Imports, merges, salvage and the migration

A model-run test read the fixes since `a0859184`, and tried them on real processes and OpenSearch. Each find showed in 2 of 2 runs, and its control passed once.
The scripts use one node per cluster, because no find depends on replicas.

## Finds, worst first

| Script | What happens | In `a0859184` |
|---|---|---|
| `migration-drops-later-daily-document` | Step 3 drops the newest document of daily indices, and `compare` says "0 differ" | No |
| `restored-import-revives-deletion-after-failover` | "A shortened retention" revives a deleted document at a promoted standby, and exits with 0 | Yes |
| `restored-import-undoes-unflagged-repair` | It also undoes a repair and the later states, there or after an upgrade | Yes |
| `rollback-drops-writes-after-version-repair` | The rollback skips a repaired key and exits with 0. `compare` reports it | Not run |
| `keep-existing-replaces-on-released-primary` | `--keep-existing` replaces documents during a rolling upgrade | No |
| `changes-lose-lines-of-killed-reader` | Admitted. It shows | Yes |
| `forced-import-late-batch-after-eight-refusals` | Admitted. It shows | No request is fenced |
| `purged-deletion-returns` | Admitted. It shows, and the second import fails as documented | Yes |

One refusal has no script. The new `import --prefer-higher-version` of restored lines gets 400 "unknown parameter" from a node of 0.5.0. By the code, salvaged lines do too, also with `--keep-existing`.

## What passed

- `export | import` of 301 documents, run twice each, gave an equal export in 111 of 112 combinations; the other is that refusal. They cover both binaries, each of three flags and none, an ordinary and a restored source,
  the same and another cluster, and clusters at version 6, at version 5 and mixed.
- One migration of a shrunk index with 9,000 routed documents, beside dual writes and deletions, had no difference. Its rollback after purged deletions had none either.

## Second reading

This is a reading of the diffs. The tests were not run.

| File | As strict as before? |
|---|---|
| `tests/backup/mistakes_test.go` | Yes. It adds a later deletion and an exact count of rejections. The changed expectation for `timestamp` follows the fix, which keeps a repair. No test there runs step 3 of "Wrong deletes" after a purge |
| `tests/operations/salvage_test.go` | Yes. Only the flag has changed |
| `tests/operations/quarantine_test.go` | Yes. Erasure now uses a routine write, and a new test keeps the unproven one, but only among the long tests. The 0.5.0 runbook's `--keep-existing` has moved to a unit test |
| `tests/transfer/standby_test.go` | Mostly. The pattern removes only a restored origin. Two checks have gone with their behaviour: that the largest documents reach the conflict file, and that `lag_ms` alone proves a planned move complete. Add the first again with a real conflict |
| The other files of `tests/transfer` | They are new, and were not read |
| `internal/tools/transfer/*_test.go` | Yes. The deleted test covered cluster version 4 only. Nothing there replaces it for version 5 or a primary of 0.5.0. The mock's first `_seq_no` is now 0, so it no longer has a shard that starts later |
| `internal/tools/salvage/salvage_test.go` | Yes. `+a +b` became `+a? +b?`: both lines are still required, and are now unconfirmed |
| `internal/core/recordmerge/model_test.go` | Yes. Only the new model of procedures sets `acceptedWrites`. Every line may lower a version, as before |
| `journal/tests/repros-imports.patch` | Yes, one release later, and the control is stricter, because a refusal fails it. As before, any 400 passes the main case, whatever its reason |

## Leads without a run

- A restored import into a recreated index, repeated after a deletion and its purge, should revive the document as after a failover.
- A repair that reaches an empty primary by a salvaged line loses its flag.
- A standby stores an internal version above 2^30 as external, and a small external one as internal. `--replace-existing` does the same.
- `--keep-existing` over a tombstone sets `VersionWasLowered` for good, so later higher versions in tails and salvage files are listed instead of stored.
- `--keep-existing` retries after an unknown outcome, and can then revive a document that a client has deleted meanwhile.
- `compare` opens a scroll on every shard for each process, which may exceed OpenSearch's 500 contexts per node.
- A rollback of an id that has moved between two routing values of one OpenSearch shard.
- Not tried: damaged tables, unproven writes, imports during node failures, secure clusters, and salvage files that 0.5.0 wrote, imported by the new binary.
