# A policy deletes the source of a restored index after a data loss

**Found by** a model-run test of the fixes.

**Severity:** medium. A gap of d0a9fa1; 99148f8 has it too.

**Promise:** docs/backup.md: "After `accept-data-loss`, it keeps the last good snapshot from before the loss".

**Trigger:** a restored index loses a shard before its first snapshot, and the operator accepts the loss.

**Effect:** the next snapshot (600 of 900 documents) replaces the only complete one.

**Cause:** `listEndedHistoryBackups` matches by uuid, which a restore changes. `Origin` is protected only until the first snapshot.

**Repeated:** 2 of 2; the control passes.

**Fix.** The source counts as the oldest snapshot of each shard's first history. After a loss it stays unless a complete snapshot of the restored index is known to be of that history.

**Also checked.** `groupExpiriesByIndex` and the protection of the newest snapshot already used `Origin`.

**Test.** `TestPolicyKeepsTheSourceOfARestoredIndexAfterADataLoss`.

**Cost.** One more snapshot stays, until the operator deletes it or the index.
