# A repository's rates cannot be changed while a snapshot runs

**Found by** a model-run test of the operator's tools, also on `99148f8`. `status` advised raising the rate for a slow, overdue snapshot, and that request got 409. So does a higher rate for a running restore.

**Cause.** `Repository.HasLocation` compares all settings. The replicated state uses it to refuse the progress of a snapshot whose repository has changed, so no setting may change while one runs.

**Fix.** From cluster version 5 on, that comparison leaves the rates out, and a change of only the rates keeps the rest of the repository's record. It needs a version because it changes how committed commands apply,
and because a node of 0.4.0 would repeat the refused end of its snapshot forever. Until then, `status` advises stopping the policy first.
Each node applies the new rate to its running uploads. A transfer that sleeps for its reservation checks once a second whether the limit has risen, because at a very low rate that sleep lasts for hours.

**Test.** `TestRaisedRateAppliesToARunningSnapshot` and `TestSnapshotChangeWithOtherRatesNeedsVersion5`.
