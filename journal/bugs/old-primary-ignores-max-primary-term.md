# During an upgrade, `max_primary_term` was accepted and ignored

**Found by** a model-run test of the clients and connectors, and by one of the core. Imported through an upgraded node, a salvaged line replaced a later write on a primary of `99148f8`, with exit status 0.

**Cause.** [The fix that added the parameter](salvage-import-overwrites.md) put it in a wire field that the old primary ignores, and relied on a note in the changelog.

**Fix.** Before cluster version 4, the parameter gets 400 while any node last registered with an earlier release. Requiring `finalize-upgrade` was rejected, because a recovery would then cost the rollback.

**Elsewhere.** A forced create is refused below cluster version 3, and `99148f8` evaluates it in the same way.

**Test.** `TestMaxPrimaryTermNeedsEveryNodeUpgraded` fails without the check.

**Limit.** A request in flight while its primary is rolled back can still reach the old release.
