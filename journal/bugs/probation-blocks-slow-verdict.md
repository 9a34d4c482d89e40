# Recovered nodes could keep a slow node from being excluded

**Found by** extrapolating a run of [unreleased work](../fixes-from-unreleased-work.md) on 150 machines.

**Symptom.** In the simulator, writes kept waiting for a slow node while another, which had recovered, was on probation.

**Cause.** The number of slow nodes is limited, and a node counts until its probation of up to 20 minutes ends.

**Fix.** At the limit, the node that has kept up longest, and for at least 5 s, returns in favor of the new suspect. The end of a verdict clears the node's latency reports, so that they cannot start the next.

**Test.** `TestProbationDoesNotPreventTheVerdictOnAnotherNode` failed without the fix.

**Cost.** At the limit, a node that is slow now and then can return earlier.
