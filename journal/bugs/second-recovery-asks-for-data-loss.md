# A second recovery asks for `--accept-data-loss`

Open. It loses nothing. Script: `tests/knownbugs/testdata/gaps/second-recovery-asks-for-data-loss`.

**Trigger.** A primary is deposed with a write that it logged but never acknowledged, and its copy is then unlisted, here by a lower `number_of_replicas`.
Within 5 s the controllers lose their disks, and they lose them again within 5 s of `recover-cluster`.

**Effect.** The second `recover-cluster` names the copy's writes as a risk, and needs `--accept-data-loss`, although no disk was old. The first one had proved those same writes unacknowledged.

**How it was found.** The audit's scenario `recover-cluster` requires that the command needs no such flag. It failed once, with seed 706, directly after `replica-count` and `recover-cluster-during-creation`.
The script showed it in two of three attempts, and not if the first recovery comes 7 s later.

**Cause.** A node keeps an unlisted copy for 5 s after its shard last gained a started member (`livenessCheck`), and a recovery starts all members again.
`describeUnmarkedWrites` proves a write unacknowledged from `Shard.unverified_term`, which holds only the latest such term. The first recovery raises it, and its own proof is not stored.
By the code, an unverified promotion in place of the first recovery has the same effect; that was not run.

**Possible fix, not tried.** The node could classify an unlisted copy's suffix as soon as it sees the replacing term, store that result, and report it with the copy.
The audit's scenario was not changed, so it can fail in this way again.
