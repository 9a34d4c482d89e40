# The removal of a grant can be refused (open)

**Found by** a model-run test of the fixes. 80,000 users shared a list of 8 grants of 74 characters. Removing one grant got 400 after 68,000 of them. From 9 to 8 grants, it succeeded.
It is a consequence of [the sharing of lists](bug-user-limit-exceeds-budget.md), without which those users could not have been created.

**Cause.** A list of 7 grants is not shared, so each change enlarges the cluster state, until all users take 40 MiB.

**Why it is not fixed.** Accepting every removal could take the state beyond the 64 MiB of a frame. Sharing shorter lists would put `grants_from` into the backups of ordinary fleets, which `99148f8` restores without grants.
The refusal names its reason, and replacing the grant by one on an unused index keeps the list shared. No fix was attempted.
