# A crash at the end of recover-cluster left shards without a primary

**Found by** a model-run test of the operator's tools. 2 of 6 shards stayed red, with all processes running and all copies intact.

**Cause.** The recovery marked only the primary as once verified. After its restart a promotion needs two such members, and only a primary can verify another.

**Fix.** A member counts as once verified if it ends where the primary does, or if every copy has reported. A committed entry is on `min_in_sync_copies` copies,
so each of that many highest copies has it.

**Tests.** `TestPrimaryThatRestartsRightAfterARecoveryIsPromotedAgain`, which fails without the mark.

**Cost and limits.** After a recovery that needed `--accept-data-loss`, a member that is behind proves nothing, so the same crash still needs
`accept-data-loss`, and `status` still gives a wrong reason for the wait.
