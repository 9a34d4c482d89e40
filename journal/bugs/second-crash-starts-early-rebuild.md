# A second crash started rebuilds early, although the node had caught up

**Found by** a model-run test of the fixes. It was an unreleased regression of [the fix for crash loops](crash-loop-prevents-rebuild.md). With `--rebuild-delay 10s` and load, a node was killed for 7 s,
caught up, and was killed again 3 s later. All 12 of its copies were rebuilt within 7 s, in 3 of 3 runs. Repeated kills of a rack rebuilt its 72 copies. A stop with SIGTERM did not.

**Cause.** The leader looked for recovering copies when it declared the node down. Under load, the primaries' removals commit before that, so the node always seemed to be catching up.

**Fix.** The leader forgets the earlier downtime as soon as the node is up without a recovering copy.

**Test.** `TestRemovalBeforeTheVerdictDoesNotResumeTheRebuildDelay`, seen to fail without the fix. With real processes, neither case rebuilds a copy now, and a crash loop still does.

**Cost.** While a node catches up, for at most `--rebuild-delay`, each scan of the nodes looks through its shards until it finds a recovering copy.
