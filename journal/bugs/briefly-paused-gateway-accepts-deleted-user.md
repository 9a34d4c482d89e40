# A briefly paused gateway accepted a deleted user

**Found by** a model-run test of the clients. A gateway that was paused for under 300 ms stored a write that was sent after its user's deletion had been acknowledged.

**Cause.** A process detects only a pause of 300 ms or more. The acknowledgement waits that long for a paused node, but gateways answer no queries, so it did not wait for them.

**Fix.** A change or deletion of an existing user is acknowledged 300 ms after the nodes have applied it. A gateway that is still paused then detects its pause.

**Test.** `TestRevocationOutlastsAnUndetectedPauseOfAGateway`.

**Cost.** Such a request takes 300 ms longer, also for a batch of users. Creating users is unchanged.

**Effect on the endpoint test.** A login may be ordered from the start of any unacknowledged change, so the longer changes made about 30 claims concurrent, and the search for an order ended at its timeout in 5 of 5 runs.
The workload and the timeout are unchanged. The checker now drops an observation whose interval contains that of an equal one, which cannot change the verdict. `TestOnlyImpliedObservationsAreRemoved` covers that.
