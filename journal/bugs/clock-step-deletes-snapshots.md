# One wrong clock deleted snapshots

A model-run test of backups found it. With the coordinator's clock 30 days ahead, a policy deleted snapshots that were a minute old.

**Cause.** `max_age` used that node's clock alone.

**Fix.** The coordinator reads the other nodes' clocks ([at first only six](few-clocks-confirm-wrong-time.md)), and uses the time on which a majority agrees within five minutes. Without one, `max_age`
deletes nothing. A node without peers compares with the leader. The same time dates scheduled snapshots, because a slow clock would make them expire
early. A comparison with the leader alone was rejected, since both can share a machine.

**Test.** `TestPolicyDeletesOnlyOnProof/fast_clock`. It failed on the commit before the fix. The dating has no test.

**Cost.** Up to two seconds before a run and a deletion. The operation `read_clock` is new; an earlier release refuses it, and is not counted.
