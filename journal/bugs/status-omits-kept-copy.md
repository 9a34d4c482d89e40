# Status omitted a kept copy whose id the followed history had issued too

**Found by** a model-run test of the fixes. It needs controllers with old disks, which is outside the fault model.

Two diverged histories each rebuilt a copy under the same id. After `recover-cluster`, `status` did not name the rejected one's node among those with kept copies. `recover-cluster` does name the node,
the copy stays on its disk, and `salvage` [reads it correctly](salvage-confuses-equal-copy-ids.md).

**Cause.** `findSalvageableCopies` looked a copy up by its id alone. For the same reason it could call that copy a damaged member.

**Fix.** A reported copy counts as listed only if the shard lists it on the reporting node.

**Test.** `TestKeptCopyWithTheIDOfAnotherNodesCopyIsReported`, seen to fail without the fix.

**Cost.** One more comparison per copy in `status`.

**Elsewhere.** [The deletion of such a copy](discard-keeps-copy-with-equal-id.md) has the same mistake.
