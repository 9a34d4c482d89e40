# `recover-cluster` missed a divergence that ended before its nodes saved their state

**Found by** a model-run test of the fixes; `99148f8` has it too. It needs controllers with old disks, which is outside the fault model, and is a case that [an earlier fix](recovery-misses-longer-fork.md) missed.

A primary had three members removed, acknowledged 10 writes with the fourth, and both crashed at once. The three continued under an old controller disk, and wrote 30 documents.
`recover-cluster` exited with 0 and without `--accept-data-loss`. The 10 writes were missing, and their copies were not marked as kept. If the crash is 3 s later, it names the divergence.

**Cause.** A removal is saved lazily, so no saved state shows the first history. The check of the logs compared a copy's committed `seq_no` only with the end of the chosen log, which was longer.

**Fix.** Each copy reports the starts of its last 128 terms in `CopyReport.term_starts`, from the summary in its manifest and from its unapplied entries. A copy that has committed a write at or after the start of a term that it lacks is named, and kept for `salvage`.
Within one history a term starts after every committed entry, so uncommitted entries from a failover or a power cut never match. A restarted restore does discard committed no-ops, so no-ops, restoring shards and [earlier attempts](recovery-names-restored-partition.md) do not count.
Nor does a copy whose last term precedes `history_id`: the operator has accepted that loss, and may have discarded the kept copies.

The first fix kept the term starts only in memory, so it missed the divergence once the followed copies had flushed and restarted (4 of 5 runs; none of 5 now).

From cluster version 4 on, [commit records](crash-after-commit-suppresses-alarm.md) also expose a history with only one acknowledged batch. The command named the divergence in 8 of 8 runs, and in none of 3 without them.

**Tests.** `TestRecoveryReportsCommittedWritesThatALaterTermReplaces`, `TestRecoveryReportHasTheTermStartsOfTheCurrentLog` and `TestRecoveryIgnoresADivergenceThatWasAcceptedAsDataLoss`, each seen to fail without its change. The simulation now fails if a recovery reports a divergence;
8,000 seeds with a recovery passed. So did 20 recoveries of real processes that were killed under load during failovers. With the durable term starts, 3,000 seeds passed with that check also applied after an accepted data loss.

**Cost.** Up to 128 positions per copy in a report. Earlier releases ignore the field. No stored format changes.

**What remained in release 0.4.0.**

- Terms that only `99148f8` has applied or flushed, and those before the last 128, are not compared.
- Before `finalize-upgrade`, a log records a commit only with its next append, or up to 250 ms later. A history whose only writes are its last batch then leaves the same logs as a failover that discards unacknowledged writes (3 of 3 runs).

In these cases, copy the data directories of nodes that may have diverged before the recovery, and run `salvage` on those copies.

**Outcome.** Both cases needed a cluster below version 4, and [none runs any more](../two-cluster-versions.md). The script showed no loss at version 4, and is deleted.

The [term lineage](../term-lineage.md) has also removed the limit of 128 terms, and tells two terms with one number apart.
