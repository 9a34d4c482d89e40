# Other requests ended a page inside a routing value

**Found by** a model-run test of the connectors. Beside 30 unread responses, a scroll page ended after 250 documents of one parcel, and the scroll
showed half of a group.

**Cause.** When memory was short, the first read of a scroll or export divided its limit by 4, and the result then passed for a routing value that
exceeds a page.

**Fix.** A shortened result is still used if it ends the shard or has a second routing value. Otherwise the request queues for memory. Only a refusal
that an idle server would give too may split a routing value. The feed never lowered its limit.

**Test.** `TestOtherRequestsDoNotEndAPageInsideARoutingValue`, which I saw fail without the fix.

**Cost.** Such a request waits, and can get 429.
