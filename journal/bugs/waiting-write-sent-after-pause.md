# A write that waited in a paused node was sent after its timeout

**Found by** a run of the script for [the abandoned create](abandoned-create-returns.md) on an overloaded machine. It failed once, with 8 of 10 deleted documents back, and then passed six times.
That run was not traced. The likely order is that the node read the requests just before the signal stopped it.

**Reproduced** without chance: a create with `timeout=3s` waits in a node for its primary. That node is paused for 4 s, while the client creates and deletes the document elsewhere. The node then sent the create, and answered 201.

**Cause.** The data plane's clock omits pauses, so that a paused node does not report its peers as failed. Deadlines use that clock, so a pause extended the timeout of each write that the node had already read.

**A wrong guess** in the earlier fix was that only the instant between a check and the sending remained.

**Fix.** A write also has its deadline on the real clock. After it no attempt is sent, and the write gets 503, or 500 if an earlier attempt may have been applied.

**The first fix was incomplete.** Under load, deleted documents still returned. A build that printed each attempt showed 17 in 60 pauses, with three causes:

| Cause | State |
|---|---|
| 9 were repetitions of an attempt in doubt, 0.3 to 0.8 s after the deadline. The first fix exempted them, "because the outcome is unknown either way". But the first attempt had usually ended with the paused node's own primary, and only the repetition wrote | Fixed. A node promises to retry only until `timeout` |
| Some requests started after the pause, with a new timeout. The server noted a response's time after writing it, so a pause right after that write made the next request look as if it had not waited | Fixed: it reads the clock before the write, and starts the timeout before that check |
| The rest had passed the last check within their timeout, and the pause caught them before the socket | Not a broken promise |

**A second wrong guess** was that those with a new timeout had a time from before the pause, because the event loop read the clock before it took its inputs. That order is now reversed, but the count did not change.
Printing the wall clock showed the cause. After all fixes, 18 documents returned in 7 of 150 pauses on an overloaded machine, all of the last kind.

**What remains** is a message in transit, which any network can delay too. Its request has no response yet, so it is concurrent with the deletion, and the history is linearizable.
The manual of `99148f8` calls that an unknown outcome, and says that a retry can recreate a deleted scan. An external version prevents it.

**Elsewhere.** Reads change nothing. Administrative changes do not pass through the data plane.

**Test.** `TestWriteIsNotSentAfterAPauseBeyondItsTimeout`, `TestWriteInDoubtIsNotRepeatedAfterAPauseBeyondItsTimeout`,
`TestChangeThatArrivesInAPauseAfterAResponseIsNotApplied` and `TestIterationTimeFollowsItsInputs` each fail without their fix.

**Cost.** One comparison per attempt, and one more clock reading per response. After a pause or starvation beyond their timeout, writes get 503 or 500 instead of a late success.
