# A write that waited for an unknown name was sent long after its client had disconnected

**Found by** a model-run test of aliases and grants. A create that its client had abandoned 3.6 s earlier brought back a deleted document.

**Cause.** Only the forwarder checked for a disconnection, before a retry, and it counted the 2 s from its own start.

**Fix.** The handler checks before each submission, and passes the request's age to the forwarder. So the 2 s count from the request's arrival, wherever it waits.

**Test.** `TestWriteThatIsAbandonedDuringNameResolutionIsNotSent` and `TestWaitBeforeTheSubmissionCountsTowardAbandonment`.
