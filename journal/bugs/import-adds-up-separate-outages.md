# After a timeout, `import` added up the outages of two shards

**Found by** a model-run test of the fixes. It was an unreleased regression of [the fix for slow links](import-fails-on-slow-link.md), and lost nothing.

A gateway was paused for 61 s. Then one shard stayed unavailable for 25 s, and another for 43 s, with an overlap. With `--retry-timeout 45s` the import exited with 1 in 2 of 2 runs.
It completed without the pause, and with `eb98209`.

**Cause.** A smaller request that failed in part was filled up with unsent lines for its retry. Those inherited its deadline, so any failure in each response ended the import, also while it made progress.

**Fix.** A retry has only the lines that failed. The next lines start a new request with their own deadline. The case now completes.
The `_mget` of a repeated import is retried whole, and does not have the mistake.

**Test.** `TestImportAddsNoUnsentLinesToARetry`, seen to fail without the fix.

**Cost.** While requests are small, a retry can be smaller than the limit allows.
