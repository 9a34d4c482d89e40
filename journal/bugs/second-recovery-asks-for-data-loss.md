# A second recovery asked for `--accept-data-loss`

**Trigger.** A primary is deposed with a write that it logged but never acknowledged, and its copy is then unlisted, here by a lower `number_of_replicas`.
Within 5 s the controllers lose their disks, and they lose them again within 5 s of `recover-cluster`.

**Effect.** The second `recover-cluster` named the copy's writes as a risk, and needed `--accept-data-loss`, although no disk was old. The first one had proved those same writes unacknowledged. Nothing was lost.

**How it was found.** The audit's scenario `recover-cluster` requires that the command needs no such flag. It failed once, with seed 706, directly after `replica-count` and `recover-cluster-during-creation`.

**Cause.** A node keeps an unlisted copy for 5 s after its shard last gained a started member (`livenessCheck`), and a recovery starts all members again.
`describeUnmarkedWrites` proved a write unacknowledged from `Shard.unverified_term`, which holds only the latest such term. The first recovery raised it, and so erased the fact that the failover before it was verified.
An unverified promotion erased that too.

**Fix.** Each unverified term now also records the range of terms that it ends, in `Shard.earlier_term_ranges`, which keeps the latest four. `isProvenUncommitted` accepts a write of an earlier term if, for every range since,
the copy's log ends before the range's last term, and the new primary's log continues from exactly that term.

**Proof.** Within a range every promotion is verified, so the primary of its last term had each entry that was committed earlier in the range. It logs no entry of an earlier term after its no-op.
A log that has this no-op therefore has all entries of earlier terms that the range ever committed. If it lacks the write, that range has not committed it, nor any later entry of the same copy.

| Not chosen | Reason |
|---|---|
| Not raising `unverified_term` in a recovery without risks | It would hide a true warning about a displaced disk that returns, or a quarantined suffix that is not classified yet |
| Asking only whether the term that replaced the write was verified | A later term can still commit the write from another copy, and old disks can then bring back the replacing term |
| Storing each recovery's result per copy | It does not cover an unverified promotion |
| A classification on the copy's node | The node does not know whether the primary has its writes, and would need a new durable record |

**What the command still names.** Its message says that such writes "were acknowledged only if two disks of the shard were old", which is all that it knows in these cases:

- An unverified term directly follows the write's own. An acknowledged write that two old disks lack then leaves the same logs and the same state as one that reached only this copy.
- No node has saved the failover, or the new primary's log lacks the last term of a range. That term may have committed the write.
- More than four unverified terms have followed, and the node still has the unlisted copy.

The node's quarantine does not use the ranges. When it drops the copy after a recovery, it can still [warn of unproven writes](../../docs/runbook.md#unproven-writes).

**Tests.** The scenario `second_recovery_after_deposed_primary` recovers three times, and fails without the fix. On real processes, the former script showed the bug in its first attempt before the fix, and in none of four after it.
The simulator now also requires that a recovery without risks keeps each acknowledged write from before an unverified term. A mutation fails that check in `recovery_names_lost_unmarked_write`; only one write in 10,000 random seeds reaches it.
`TestRecoveryProvesUnmarkedWritesAcrossUnverifiedTerms` covers each condition of the proof.
