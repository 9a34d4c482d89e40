# A shard got no log copy beside a member that was cut off from the leader

**Found by** a model-run test of the control plane. One replica was dead, and the other reached its primary but not the leader. Writes timed out until a complete rebuild had ended.

**Cause.** The control plane removes failed members together or not at all, and both were marked. The primary still counted the one that answered, and so never asked for a log copy.

**Fix.** Once a member has failed, the primary does not count a member on a node that is down.

**Test.** `TestLogCopyReplacesAMemberThatIsCutOffFromTheLeader`.
