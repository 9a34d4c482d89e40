# A few wrong clocks could expire snapshots

**Found by** a model-run test of the operator's tools, by reading. It was reproduced only in a unit test.

**Cause.** [`readMajorityTime`](clock-step-deletes-snapshots.md) asked the six lowest node ids, and did not count those that timed out. So four nodes of 150, or one node and the leader, confirmed a time.

**Fix.** It asks every live node, and needs a majority of them. A node that refuses the request, as an earlier release does, is still not counted.

**Test.** `TestLocalClockIsConfirmedOnlyByAMajorityOfLiveNodes` fails without the fix.

**Cost.** One query per live node before a run and a deletion. While half of them do not answer within 2 s, `max_age` deletes nothing.
