# Checks of the simulator that had been loosened

A model that had written none of these changes restored each check, or judged it.

| Change | Verdict |
|---|---|
| `c7c3872`: `recover-cluster` may lose any raise of `min_in_sync_copies` | Too loose. It hid [a bug](bugs/recovery-loses-raised-minimum.md). The old check cannot hold either: it counted a raise from its commit, when no disk but the controllers' has it. A recovery must now keep each minimum that a reporting member has shown in the newest state |
| `51c7cb5`: one old disk per cluster | Too narrow. The limit is now per shard, and the new rule allows every schedule of the old one. About 1% of the seeds have two at once. That found nothing |
| Seed 37052 | It no longer replays, so this judges its description. It rolled back a copy whose addition was in flight, and then a second copy of that shard. An addition can commit after the rollback, so no protocol can tell that from two old members. The exclusion is right. It ends when the first node has registered, which is earlier than the fault model allows, and [that slack found a bug](bugs/failing-simulator-seeds.md) |
| `c5f4a74`, `8c96ead`: a retried conflict may lack its version | Restored from cluster version 4 on, where entries carry such results. Before it, the log does not have the version, and the message says `unknown`. The conflict itself is still checked against the key's history |
| Seeds 603 and 611 | These are the audit's, and are now repeated with `--partitions`. Seed 603, 5 minutes: 410,520 operations. Seed 611, 6 minutes with `--upgrade-from` `4e7be89`: 425,196 operations. No violation. A seed fixes the choices but not the timing, so this does not replay the first runs |
| `68e4c5c`, after seed 603 | The old check was wrong: a forced write without an answer can lower a version. The new one allows only that write's version on that key. It does not check when that write ran, which the check of linearizability does |
