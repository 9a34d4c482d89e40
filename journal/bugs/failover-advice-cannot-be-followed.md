# Two instructions of a failover failed as written

**Found by** a model-run trial of the manual. Step 3 of "Fail over" got a 400, and `status` printed a `promote-standby --abandon-tail` that lacks the required `--index`.

**Cause.** A standby that is seeded from a snapshot has only the source's repository, which is read-only there. The advice had no index name.

**Fix.** The step first registers a repository of the new site's own. Making the source's writable would give it two writers when the old site returns. The advice of `status` and of the recovery names the index.

**Test.** `TestManualRunsAsWritten` follows the step, and `TestAdviceForAPendingTailNamesItsIndex` checks the advice.
