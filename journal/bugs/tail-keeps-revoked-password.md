# The tail kept a revoked password if the new site had changed the grants

**Found by** a model-run test of tails. The old site deleted a user, the new site changed its grants, and the tail only logged that.

**Cause.** The tail kept a whole user that the new site had changed.

**Fix.** Passwords and grants have separate stamps, and the revocations of both sites apply. See [the design](../user-stamps.md).

**Test.** `TestTailRevokesWhatOneSiteHasRevokedAndTheOtherRegranted` and `TestMergeKeepsTheRevocationsOfBothSides`.
