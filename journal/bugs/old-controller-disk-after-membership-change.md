# One old controller disk loses a write after a change of voters

**Symptom.** A model-run test of the protocol found it. A controller was replaced, a follower crashed, and the leader returned with an old disk. A
committed removal was forgotten, and a write with 201 became 404.

**Cause.** A recovering controller asked only the voters of the newest reported log. A promotion commits with a majority of the new configuration,
which no reporter need have. By reasoning, a removal from four voters has the same gap, and so has a reported configuration that is uncommitted.

**Fix.** The leader has a majority persist a status record before each promotion or removal, and another after the commit. A recovery uses the worst
configuration that these records allow. [The protocol](../../docs/protocol.md#restart) has the argument. The records are counters in the generation
table, which earlier releases already persist and forward.

**Failed attempts.** Asking every non-voter was rejected on paper: it misses removals, and waits for dead non-voters. The first version announced a
promotion just before appending it, so a follower's crash during the catch-up cost the majority; it is now announced as soon as the non-voter answers.
Simulator seed 1276 then found no leader: a non-voter held an uncommitted entry alone, and its position became the bound for votes. Such a position is
now ignored, which is safe because a controller no longer receives its own removal before the commit.

**Test.** `TestRecoveryIntersectsEveryPossibleMajority` failed without the rule. Every eleventh simulator seed now runs a second cluster with
membership changes. Without the rule, 12 of the first 70 or so such seeds lost a committed entry or had two leaders in a term. With it, 6,000 passed.

**Cost and limits.** Two more rounds and a barrier entry per change of a voter. During a change, a restart can need one more answer. A leader of an
earlier release writes no records, so its changes keep the gap. If it removes voters after a rollback, their records count as uncertain until a leader
of this release corrects them.
