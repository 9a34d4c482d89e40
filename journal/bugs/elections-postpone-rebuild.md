# A controller in a crash loop prevented every rebuild

**Found by** a model-run test of two leads. One of three controllers restarted every 3 s, with `--rebuild-delay 5s`. A lost node's shards still had two copies after 30 s,
and `status` kept saying that a rebuild starts in 4 s.

**Cause.** Each start of a controller [causes an election](../controller-recovery.md), and each leader started the rebuild delay again.

**Fix.** Every controller notes, on its own monotonic clock, when it applied a node's failure. A new leader counts that time. The node still gets the election's grace period,
since it may only have lacked a leader to report to. The same run is green after 5.2 s. No format or message changes.

**Test.** `TestElectionsDoNotRestartTheRebuildDelay`, seen to fail without the fix.

**Cost and limits.** After a long time without a leader, a node that was down before and needs more than the grace period to reconnect can start a needless rebuild.
A restarted controller counts from its start. The delay of a slow or full node, which is not down, still starts again with each leader.
Terms shorter than the grace period of 800 ms start no rebuild; the systemd unit restarts a process after 2 s.
