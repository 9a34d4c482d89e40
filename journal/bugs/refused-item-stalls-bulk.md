# Without a controller majority, a refused item delayed or failed the valid items of its `_bulk`

**Found by** a model-run test of name resolution. With the controller and half of the nodes down, a forbidden item delayed a valid write to a healthy shard by 5 s, and failed it with `timeout=3s`. 0.5.0 answered `[201, 403]` at once.

**Cause.** `routeItems` gave the [confirmation of a refusal](../name-resolution.md) up to the whole timeout before it sent any item.

**Fix.** If other items can be sent, `TryConfirmState` waits 250 ms, or 2 s while a leader is known, and never over half of the remaining time. If it fails, the other items are sent.
A shard that executes one has accepted that name's meaning, so the refusals for that name stand. The others get a 503. The script now gets `[201, 403]` after 0.26 s.

**Rejected.** A short timeout alone would fail the valid items of an atomic group, and make a client repeat the forbidden item with each batch.
Confirming after the others are sent could reorder the writes of a key that has two names in the request.

**Cost.** One assignment and one comparison per attempt of a request without refusals.

**Test.** `TestUnconfirmedRefusalDoesNotFailOtherItems`. `TestGroupIsNotAppliedWithoutAnItemThatMayBeRetried` now expects its 503s with `atomic=true`. Without that, it expects a final refusal, or both writes in a recreated index.
