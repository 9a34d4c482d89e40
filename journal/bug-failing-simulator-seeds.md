# Five seeds of the simulator fail

**Found by** a run of 200,000 seeds, and one of 20,000 others. None has been reproduced on real processes, and no check was changed for them.

| Seeds | Violation | What the trace shows |
|---|---|---|
| 40736, 165232 | P1 | A node gets an old disk, `recover-cluster` follows, and a second node gets an old disk at once. In seed 40736 the first node's copy is still recovering then, so this is outside the fault model. `areMembersVerified` looks only at in-sync members when it allows the second fault. Narrowing a fault needs a second reader first |
| 184160, 190561 | A change costs a shard a rack | In seed 184160 a restoring shard that has lost all disks drops a recovering copy. The other trace has not been read |
| 501289 | A node does not become idle | The shard is green. A follower's `sentCheckpoint` seems to stay behind after lost replies |

**Open.** `tests/knownbugs/testdata/simulation/failing-simulator-seeds/repro.py` is expected to fail.
