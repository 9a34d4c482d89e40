# The salvage procedure brought deleted documents back

**Found by** a model-run test of the fixes. [The check under `--allow-empty-primary`](empty-primary-ignores-later-copy.md) caused it.
Both members were damaged, and a third copy was intact but stale. Step 2 of the runbook refused the empty primary and advised the stale copy. After the import, all 50 deleted documents were back.

**Cause.** The check compared only intact copies, so the stale one counted as the most recent. An import deletes nothing.

**Fix.** A shard with a damaged member [and no intact one](empty-primary-beside-intact-member.md) may start empty, as before that check. The other copies are kept, and the runbook includes the stale one in the salvage. An older intact copy is still refused beside a later one.

**Failed attempt.** Exempting only a node without an intact copy. The damaged copy's node already had an empty copy for its rebuild.

**Test.** `TestShardStartsEmptyOnlyIfNoLiveMemberIsIntact`.

**Limit.** `status` still names the stale copy's node for `accept-data-loss`, beside its advice to salvage.
