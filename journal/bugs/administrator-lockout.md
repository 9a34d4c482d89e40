# Wrong passwords locked the administrator out

**Found by** a model-run test of the limits. While 300 addresses sent wrong passwords for `admin`, the right one got 429 in 19 of 19 attempts.

**Cause.** The claimed name selects the administrators' queue, which refused every new address once 256 were waiting.

**Fix.** That queue no longer limits the number of addresses. An address without a wrong password since the queue was last empty goes first, newest first.

**Alternatives and other places.** Removing the limit alone would make the administrator wait for 300 comparisons and their pauses. An address that has mistyped during such a load does wait for one round.
An endless supply of new addresses can still delay a login. The queue of other users behaves as before.

**Test.** `TestAdministratorLogsInWhileOtherAddressesSendWrongPasswords` failed without the fix.

**Cost.** Waiting logins of administrators are bounded by 32 per address and by the connection limit, instead of 8,192 in all.
