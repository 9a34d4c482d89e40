# A burst of administrative requests got 500 without any fault

**Found by** a model-run test of the fixes. [The check for discarded outcomes](admin-request-applied-twice.md) caused it.
Of 1,800 concurrent index creations through three nodes, 219 got the 500 for an unknown outcome, and were never applied.

**Cause.** The leader runs 64 requests per session and drops the others. The node repeated those each second with the state version from before their first attempt, so 1,024 others overtook them.

**Fix.** A process sends at most 48 changes at once. The others wait, and read the state version just before their first attempt. Queries do not wait. The burst now also ends in 4 s instead of 10.

**Not chosen.** Repeating a refused first attempt under a newer version is safe only if no other attempt is on its way, which a process cannot know once it has repeated the request.

**Test.** `TestBurstOfAdminRequestsGetsNoUnknownOutcome`, seen to fail without the fix.

**Limit.** If more than 21 processes each have 48 changes pending at once, a change can still be overtaken. Its 500 is then true, and the client repeats it.
