# A write through an alias reached a recreated index that lacked the alias

**Found by** a model-run test of aliases and grants. A gateway that had been cut off stored a scan in an unrelated index with the name of the alias's former one.

**Cause.** After it had confirmed its state for another item's refusal, `resolveTargets` looked the index up by its name, and did not resolve the alias again.

**Fix.** If the confirmation changes the state, `routeItems` resolves every name again from the start. See [name resolution](../name-resolution.md).

**Test.** `TestOutdatedAliasDoesNotReachARecreatedIndex`.
