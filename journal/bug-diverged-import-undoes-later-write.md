# After a recovery of diverged histories, an import can undo a write of the followed history

**Found by** a model-run test of the fixes.

Severity: low (outside the fault model: an old disk of the only controller, then `recover-cluster --accept-data-loss`, `salvage` and `import`)

Trigger: both histories change one key, and the rejected history reaches a higher internal version, in a term that is at least as high

Effect: the import replaces or deletes the followed history's document, and exits with 0, also if that write was the later one

Cause: `_max_primary_term` protects only higher terms, and the two histories number their terms independently

In 99148f8: a replacement by a higher version, yes. The deletion came with [salvaged deletions](bug-salvage-omits-deletions.md), which stay, because dropping them lost writes in the procedure for damaged copies

**Why the import cannot pick the later write.** A record has no time. Run the two histories in the opposite order: the salvaged file and the stored records are the same, and the other write is the later one.

**Why it does not reject the line.** It would have to tell the followed history's own records from those before the fork, which a salvaged deletion must replace. No disk records the fork's position in a shard:
both sides may have flushed past it, and equal positions after it hold different entries. Marking all copies that such a recovery keeps, and rejecting every line of theirs whose key is stored, would work. It needs a field in
the shard and in salvaged lines, and leaves each of the rejected history's updates and deletions to the operator. That was not built. `import --keep-existing` replaces no live document today.

**Open.**
