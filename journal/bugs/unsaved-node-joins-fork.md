# A node with an unsaved state joined a forked history with a different log

**Found by** a model-run test of the fixes. The only controller returned with an old disk, which is outside the fault model.
A node had crashed before it saved a failover to term 2. The old controller's history also reached term 2, and the node joined it. Health was green, and `verify` reported different copies.

**Cause.** A position identifies an entry only within one history. The node's saved state preceded both histories, so nothing on its disk said which one its term 2 was from.

**Fix.** A term's no-op carries a `TermOrigin`: the version and leadership of the primary's state. It is durable with the term's first entry, at no extra fsync. If a copy ends in a term that the saved state lacks,
a starting node looks the origin up in the control plane's leaderships, and exits if it is not there. A flush drops the no-op, so the node saves its state before each flush.

**Not built.**

- Saving each term before its first entry. That puts a save into every failover, and a replica would have to refuse a term until its state has arrived.
- Terms that jump after each election. Clients see `_primary_term`, and a handoff reserves the next number.
- Rebuilding every copy with an unsaved term. That discards data after ordinary crashes, and misses a copy that the fork still lists as a member.

**Tests.** `TestUnsavedTermOfAnotherHistoryIsDetected` on real processes and `TestUnsavedTermIsRefusedOnlyIfItBeganInAnotherHistory`, both seen to fail without the check, and `TestBeforeFlushReturnsBeforeEntriesAreDurable`.

**Cost and limits.** About 15 bytes per term, from cluster version 4 on, and at most one more save of the state per flush. There is no evidence if a node flushes the no-op without having received or
saved the term's state, or gets that term as a snapshot and crashes within 1.5 s. This was read, not run.

**Later.** The [term lineage](../term-lineage.md) has replaced the origin and the save before each flush. The node now starts, and its copy refuses the other history with an alarm.
