# A snapshot during a handoff recorded no history

**Found by** a model-run test of the operator's tools, by reading. A model-run test of backups then showed a policy deleting the last snapshot from before `accept-data-loss`.

**Cause.** The successor starts its reserved term before the state records it. `getHistoryNumber` took that term for one of an unknown history, and a policy keeps only the newest snapshot of all unknown histories.

**Fix.** It resolves the handoff first.

**Test.** `TestReservedTermOfAHandoffBelongsToTheCurrentHistory` fails without the fix.

**Cost.** None.
