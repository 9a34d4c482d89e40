# A returning node could still delete a shard's last copy

**Found by** a model-run test of the storage fixes. A node's copy was rebuilt elsewhere, the whole cluster stopped, and the members never returned.
The node deleted its 11,000 documents if its disk was 47% full, or if it had been paused instead of killed.

**Cause.** The first states after such an outage still show the members as started, so a liveness check delays the deletion.
[`DropOversizedCopies`](damaged-copy-blocks-own-rebuild.md) did not consult that check, and the check started only with a process's first state.

**Fix.** The one function that deletes unlisted copies consults the check. A check also starts if the state that unlists a copy shows its node as
down, or skips a `config_version` of its shard. Delaying every deletion was not built: a plain move would keep its space for 5 s longer.

**What remains.** A node that is cut off after its check, and whose disk then fills, decides by its last state.

**Tests.** `TestRunningNodeChecksLivenessOnlyAfterAnAbsence`, and a new assertion in `TestOversizedCopyIsDroppedOnlyIfItsShardCanSpareIt`. I saw both
fail without the fix.

**Cost.** After a pause or a partition, an unlisted copy stays for 5 s longer.
