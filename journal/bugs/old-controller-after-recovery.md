# A disk from before recover-cluster becomes a voter

**Symptom.** A model-run test of the operator's tools found it. When that controller led, every node exited.

**Cause.** The leader added any controller with a member's name and address. The recovered group keeps the cluster id, and unrelated logs can match by
index and term.

**Fix.** The leader adds an initialized controller only if it, or one of its voters, is a known current or former member. Ids are random, so two
groups share none.

**Test.** `TestControllerOfEarlierGroupIsNotAdded` failed without the check.

**Cost and limits.** The operator must empty that directory.
