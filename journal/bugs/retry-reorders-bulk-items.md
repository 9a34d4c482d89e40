# A retried `_bulk` item was answered from later items of its own request

**Found by** two model-run tests: one of recorded histories and one of the clients (`bulk-retry-reorders-results`).

**How it showed.** In a plain rolling restart, `[update, delete]` of an existing document gave `[404, 200]`, and `[update, create]` of a
missing one gave `[200 noop, 201]`. No write was lost.

**Cause.** The log has no entry for an item that wrote nothing. A retry took the logged items' results from the request history and evaluated the
others again, against a state that already had the request's later items. It refused such an item only if it would now write.

**Fix.** `evaluateNextWrite` answers 503, which is true and documented for such an item, if a later item of the same key is logged. The same holds in a logged atomic
group if the key has changed since the group, because the group's results must describe one moment. Every other item is evaluated again as before.

**A bug of that fix.** It first gave the 503 to every kind of item. A parcel's state changes often, so the conflict in a retried scan group now often became a 503 beside applied items,
and the independent check failed with "a part of an atomic group". The check was right. An index, create or delete that has no entry can only have had a conflict, so it now gets its 409
again, with the version reported as unknown; the simulator accepts a conflict without a version. That also replaces the 503 that `99148f8` gave such an item if it would now write. Only an update can still get 503.

**Not chosen.** An update's first result cannot be rebuilt from the next entry: a conflict or a no-op needs the earlier version and position, which are gone. Logging an
entry for each item that writes nothing would keep it, but needs a new entry kind that the feed, groups and the history transfer would all have to know.

**Elsewhere.** A retry that joins a pending batch gets that batch's results. Consecutive batches of one request have their own ids, and the next is sent only after an answer.

**Tests.** `TestRetryAnswersNoItemFromLaterWrites` fails in three cases without the fix. The simulator already sent several items per key, but accepted a result from any
time of the request. With `checkResultOrder`, seeds 0, 14, 16, 21, 32 and 35 fail without the fix.

**Cost.** One map per retried batch. A few more items get 503 after a failover.

**The first case again.** The clients' script passes. The histories' script opens a connection per request, and now runs long enough to use up its ephemeral ports. It passes
unchanged, with 22,239 requests, in a namespace that keeps no sockets in `TIME_WAIT`.
