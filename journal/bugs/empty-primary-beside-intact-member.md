# `--allow-empty-primary` emptied a shard beside a live, intact in-sync member

**Found by** a model-run test of the fixes. It was a regression of [another fix](salvage-beside-stale-copy.md). Both nodes of a shard crashed, and one copy was damaged.
Step 2 of the runbook's "Damaged copies" exited 0, and left 0 of 2,000 documents with green health.

**Cause.** `checkPromotedCopy` skipped the comparison of positions if *any* member was damaged. The runbook's case is that all are.

**Fix.** A damaged member now only takes the copies outside `in_sync` out of the comparison. Requiring that all members are damaged was rejected: a member that is lost, or empty, would
bring the other bug back. The same comparison took a live node's missing report for an empty copy, so a timeout approved the command. That is now refused too.

**Test.** `TestShardStartsEmptyOnlyIfNoLiveMemberIsIntact`, seen to fail without the fix. It replaces a test that expected the bug.

**Cost.** The operator must stop a live node that has a copy and does not answer.
