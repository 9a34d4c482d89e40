# A leader whose sessions stalled won the election after its own handover

**Found by** a model-run test of the fixes. The leader's path to the nodes dropped packets above 1,400 bytes, and the next controller's syncs took 100 ms, or it paused.
In about half of the runs the previous leader led again, and waited 2 minutes before it handed over to the same successor. A new index was unavailable meanwhile. No write was at risk.

**Cause.** `transferIfSessionsStall` shortened its wait only if the transfer failed at once, and did not remember that the successor had lost.

**Fix.** A transfer has failed if the controller hears no other leader or candidate 3 s or more after it. The next one follows after 10 s, and goes to the voter behind the failed successor.
After two failures per voter, or a handover that took effect, the 2 minutes apply as before. The index is available after about 16 s if the first successor loses.
While the sessions stall, the leader's status says so.

**Rejected.** Suspending the elections for the successor would [delay other failovers](handover-prefers-slow-successor.md).

**Failed attempt.** A first version dereferenced a nil successor. The script passed, because the leader crashed; the unit test showed it.

**Elsewhere.** An unreachable leader retries every 3 s. A leader with a slow disk chooses the fastest successor, and was not changed.

**Tests.** `TestFailedHandoverIsRetriedWithTheNextVoter` and `TestStatusReportsStalledSessions`.

**Cost.** If every successor loses, three controllers hold up to four elections in 2.5 minutes, instead of one in 2.
