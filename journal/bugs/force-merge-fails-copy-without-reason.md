# `_forcemerge` failed a copy that was out of sync, and gave no reason

**Found by** `TestBackgroundWorkFinishesBesideLiveLoad`, three times on overloaded machines, the last with 48% CPU steal: "the rewrite failed on 1 shards: []".

**Reproduction.** A script stopped each server for 20% to 70% of the time, with SIGSTOP, in random bursts of about 15 ms and a few of up to 1 s. That failed 2 of 9 runs.
Real-time processes that took half of each core failed none of 5, because the scheduler moves a thread to another core.

**Causes.**

- The response counted only the members of the in-sync set. A copy that was excluded as slow, or was catching up, counted as failed without an entry in `failures`. By default the request even waited until that copy had merged, and still counted it as failed.
- The scenario's fill wrote at full speed until the smallest copy on any node had 16 MiB. That included log copies, which report no size, unlisted copies, which never grow, and the targets of rebuilds.
  The fill caused the verdicts that created such copies, so it lasted 115 s. It also did not wait for green.

**Fix.** A copy outside the in-sync set follows the log, and so executes the merge. The response now counts it once it has.
With `flush=false`, a shard that lacks a member waits for all of its listed copies, and retries for 15 s those that do not answer. It no longer refuses a shard with a log copy, since it promises nothing about logs.
Every shard with a failed copy has a reason. The fill ends by each shard's largest copy, then waits for green and checks all copies.

**Not chosen.**

| Option | Why not |
|---|---|
| Repeating the request in the scenario | It hides a wrong removal, and users would still get a failure without a reason |
| Waiting for green in the request | A slow copy stays out for a time that doubles with each verdict, although it merges at once |
| Waiting for a node that is down without `flush=false` | That request needs every node, and already named the one that is down |

**Elsewhere.** `verify` reports such copies as `uncompared_copy_count`, which is true. The scenarios summed the reports of whichever nodes answered. With bursts of 35 ms, 2 of 18 runs therefore counted no transfer,
and a check for zero transfers could have passed wrongly. They now wait for every running node's report.

**Tests.** `TestForceMergeWithoutFlushWaitsForACopyThatIsNotInSync`, `TestForceMergeWithoutFlushNamesTheNodeThatStaysDown` and `TestForceMergeNamesAnUnassignedCopy` fail without the fix.
`TestForceMergeFailsOnlyTheNodeOfARemovedCopyOnAFullDisk` had expected the wrong count.

**Result.** With bursts of 15 ms, 16 of 16 runs pass, and so do 20 of 20 of the old scenario against the new server. With bursts of 35 ms and three clusters on 4 cores, 24 of 24 pass.
