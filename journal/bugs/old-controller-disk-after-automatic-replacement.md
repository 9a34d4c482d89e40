# One old controller disk loses a write after an automatic replacement

**Symptom.** A model-run test of earlier leads found it. A write with 201 became 404. Without a partition, three connected controllers had no leader.

**Cause.** The loss has the cause of [the manual replacement](old-controller-disk-after-membership-change.md). The missing leader has that of [the
refused new voters](majority-with-new-voters-elects-no-leader.md).

**Fix.** The fixes of those two bugs.

**Failed attempts.** The script still failed with only the first fix.

**Test.** `TestRecoveryIntersectsEveryPossibleMajority` and `TestCandidateWithUnknownPromotionGetsVote` failed without them.

**Cost and limits.** None beyond theirs.
