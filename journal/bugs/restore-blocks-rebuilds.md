# A slow restore stopped the rebuild of live indices

A model-run test of backups killed a node during a throttled restore. After 75 s, 36 of a live index's 48 shards still had two copies.

**Cause.** New copies of restoring shards counted toward `--max-recoveries-per-node`, although they load from the repository and use no transfer slot. Balancing
also moved such copies.

**Fix.** They no longer count toward that limit, but still toward their node's disk space. Balancing moves no copy of a shard until its restore has ended.

**Test.** `TestRestoringCopiesTakeNoRecoverySlots` failed without the fix.

**Cost and limits.** The planner no longer paces the replacements of a restoring index, just as it does not pace its first copies. No format or protocol
changes.
