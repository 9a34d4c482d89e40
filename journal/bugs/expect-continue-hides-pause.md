# A change with `Expect: 100-continue` was applied after a pause beyond its timeout

**Found by** a model-run test of the fixes. curl sent a create with that header and `timeout=1s` to a paused node. Another client created and deleted the document, and the node's resumption brought it back.
It was an unreleased regression of [the fix for a pause right after a response](waiting-write-sent-after-pause.md). curl adds the header to large bodies by itself.

**Cause.** A request's wait counts from the previous response, and every write to the connection was taken as one, also the 100 Continue. That write also reset the wait that the socket measures for large requests, which was so before.

**Fix.** A write counts as a response only after the handler has returned. An earlier one keeps the measured wait.

**Elsewhere.** The TLS handshake writes below the connection. A pipelined response that is flushed during the next request has its time from the end of its handler.

**Test.** The two cases with `Expect` of `TestAbandonedLargeOrPipelinedChangeIsNotApplied` fail without the fix.

**Cost.** None.
