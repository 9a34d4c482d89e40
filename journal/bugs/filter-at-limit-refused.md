# A filter of exactly 4,096 bytes got 400

**Found by** a model-run test of the clients and connectors, from an earlier lead.

**Cause.** The check counted a separator for the first pattern too.

**Fix.** It counts only those between patterns.

**Test.** `TestFilterCanHaveExactlyItsLimit` fails without the fix.

**Cost.** None.
