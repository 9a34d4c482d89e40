# `--allow-empty-primary` skipped the check for a more recent copy

**Found by** a model-run test of the operator's tools, by reading. The runbook always passes the flag. In a unit test, the request promoted the older of two live copies.

**Cause.** The flag ended `checkPromotedCopy` before [the comparison](advice-picks-worse-copy.md).

**Fix.** The comparison always runs, and a node without a copy counts as position zero.

**Test.** `TestDataLossAcceptancePrefersTheMostRecentCopy` fails without the fix.

**Cost.** To start a shard empty beside a live, intact copy with entries, the operator must stop that copy's node. The error says so. A shard with a damaged member [is exempt](salvage-beside-stale-copy.md).
