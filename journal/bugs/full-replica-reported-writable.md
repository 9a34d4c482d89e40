# `status` said that writes work while a replica's full disk refused them

**Found by** a model-labelled walkthrough of the manual, in [unreleased work](../fixes-from-unreleased-work.md).

**Symptom.** With one full disk, `status` said "Reads and writes work" of the shards that had only a replica there. Their writes got 429.

**Cause.** `IsShardWritable` treated a member on a full disk as a missing one. It stays in sync, and its primary refuses writes for it.

**Fix.** Such a shard counts as refusing writes, so `status` is red. The runbook says so. `scripts/rehearse-runbook` no longer takes the exit status of that `status` for its own failure; the script was not run again.

**Test.** `TestEveryInterfaceReportsTheObservedHealth` expected the wrong answer. It now expects red, and failed without the fix.

**Cost.** None.
