# The standby's cluster state and endpoints

**Promotion takes two commits.** A check followed by one commit has a race: a page can return a shard to `catching_up` in between. One commit followed by a check
cannot refuse, because clients may have written. So the first commit fences pages only, every primary then reports its position, and the second commit promotes or
removes the fence. Both are conditional on the stored record. If the serving node dies in between, the next `_apply` after 15 s removes the fence. That is safe under any
clock, because a promotion is conditional on the fence under which it read the shards.

A primary may commit pages until it gets the new state, so the request succeeds only once every primary has answered. Such pages precede its first client write.

**The status read is the fence's confirmation.** It carries a minimum state version, so `_settings` with `index.standby` needs no message of its own. Each shard's
promotion `seq_no` is that of its last position entry, so the cluster state has nothing per shard.

**The lag is read from the shards**, not from node reports, so it survives restarts and needs no second code path. That costs a read per shard, so one node exports the metric.

**The feed was not byte-exact.** It dropped line breaks and outer whitespace. It now adds `_source_text`, as an export does.

**Roles.** Pages can lower versions, so they need `admin` on the one index, as `version_type=force` does. A new role would have to be known to every gateway certificate.

**Times**, from one run with 3,000 empty shards on three local nodes: the status took 17 ms, a refused promotion 29 ms, and one with `allow_incomplete` 64 ms.
