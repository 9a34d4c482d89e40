# A write that waited in a paused node was sent after its timeout

**Found by** a run of the script for [the abandoned create](bug-abandoned-create-returns.md) on an overloaded machine. It failed once, with 8 of 10 deleted documents back, and then passed six times.
That run was not traced. The likely order is that the node read the requests just before the signal stopped it.

**Reproduced** without chance: a create with `timeout=3s` waits in a node for its primary. That node is paused for 4 s, while the client creates and deletes the document elsewhere. The node then sent the create, and answered 201.

**Cause.** The data plane's clock omits pauses, so that a paused node does not report its peers as failed. Deadlines use that clock, so a pause extended the timeout of each write that the node had already read.

**A wrong guess** in the earlier fix was that only the instant between a check and the sending remained.

**Fix.** A write also has its deadline on the real clock. After it, a batch that no attempt may have applied gets 503 instead of being sent.

**What remains.** An attempt that was already sent is still repeated, because its outcome is unknown either way. A write whose client disconnected is still sent if its `timeout` has not passed.
Under load, a model-run test still saw 7 deleted documents return in 24 pauses, against 17 in 12 before the fix. Those were not traced.

**Elsewhere.** Reads change nothing. Administrative changes do not pass through the data plane.

**Test.** `TestWriteIsNotSentAfterAPauseBeyondItsTimeout` fails without the fix.

**Cost.** One comparison per attempt. After a pause or starvation beyond their timeout, unsent writes get 503 instead of a late success.
