# A model-run test of the request fixes

It covered the fixes of request limits, filters, merges, disconnections and memory, of gateways' request ids and nesting, and of `verify`, full disks and `export`.

**Tried without a find**, on unchanged programs:
- About 22,000 random updates, source filters, `filter_path`s and boundary inputs through a gateway had the same responses as `99148f8`.
- 47,000 requests, some with updates of 5 MiB documents, ran through an upgrade, a rollback, a second upgrade, the finalization, kills and pauses. No write was lost or applied twice.
- The history checker found no violation in 240,000 requests under 63 faults.
- Copies left one and two full disks (tmpfs) and returned, also beside kills, with every acknowledged write.
- `verify` and `_forcemerge` succeeded beside 14 drains, and no deleted bytes remained.
- 99,500 users with 11 grants, and the most grants of 500 bytes that are accepted, took at most 852 of 1,024 MiB.

**Regressions, fixed:** [an ignored setting](../bugs/from-opensearch-setting-ignored.md), [a starved update](../bugs/largest-update-starves.md) and [a template that refused writes](../bugs/large-template-refuses-writes.md).

**Older bugs, fixed:** [`stored_fields=*`](../bugs/stored-fields-expansion-oom.md) and [long pattern lists](../bugs/template-patterns-ignore-timeout.md).

**Open:** two kinds of [disconnected writes](../bugs/disconnected-writes-hold-budget.md) still hold the budget. A filter with 2,000 wildcards ran for over 20 s on a name of 4 MB.

**Changed tests.**
- `TestEveryInterfaceReportsTheObservedHealth` is stricter, and right: the primary refuses writes for a full replica, which is red.
- `scripts/rehearse-runbook` ignores the exit code of that red status, but now requires its text. The other edits add cases or follow a changed name or signature.
- The revised script for the users' limit keeps its memory and readiness checks, and the original's description allowed a refusal. It stops at 12,000 users and would accept any earlier refusal.
  Its control and `TestGrantsOfAllUsersAreLimited` cover that, and the two larger workloads above passed.
- The tests of the heap check, the pooled buffers and the grant limit passed without the calls of their fixes. Each now has a second test that does not.
- `TestLongPatternListEndsAtItsTimeout` needs slowness, and the two tests that measure time allow 8 and 20 s for milliseconds of work, so a busy machine should fail none.
