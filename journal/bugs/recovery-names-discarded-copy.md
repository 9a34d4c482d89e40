# `recover-cluster` named discarded copies as diverged

**Found by** a model-run test of the fixes, in `2a9ff87`. It was an unreleased regression, and lost nothing.

After `accept-data-loss`, `discard-kept-copies` ran while the old copies' nodes were down. They returned for a recovery, which refused without `--accept-data-loss`.

**Cause.** The comparison of term starts skipped only the copies that were still kept.

**Fix.** `42af266`, written independently, skips a copy whose last term precedes `history_id`. The run on real processes passes with it.

**Test.** `TestRecoveryIgnoresADivergenceThatWasAcceptedAsDataLoss`.

**Cost.** A divergence from before an accepted data loss is not reported again. The request path is unchanged.
