# The removal of a grant can be refused

**Found by** a model-run test of the fixes. 80,000 users shared a list of 8 grants of 74 characters. Removing one grant got 400 after 68,000 of them. From 9 to 8 grants, it succeeded.
It is a consequence of [the sharing of lists](user-limit-exceeds-budget.md), without which those users could not have been created.

**Cause.** A list of 7 grants is not shared, so each change enlarges the cluster state, until all users take 40 MiB.

**Options.** Accepting every removal could take the state beyond the 64 MiB of a frame. Sharing every list would put `grants_from` into the backups of ordinary fleets, which `99148f8` restores without grants.

**Fix.** A list is also shared from 128 bytes of text. 100,000 separate lists below both thresholds fit both limits. A cluster that distinct long lists have taken to the limit can still refuse a list that is no longer shared.

**Test.** `TestAllUsersMayLoseAGrantOfTheirSharedList`, seen to fail without the fix.

**Cost.** Each pass over the users adds the lengths of up to 7 grants per user. Requests for documents are unaffected.
