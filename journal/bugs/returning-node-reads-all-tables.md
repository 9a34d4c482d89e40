# A returning node read every table that it kept

**Found by** [the slice's bytes by purpose](../disk-bytes.md#why-a-catch-up-took-so-long). No data was lost.

**Trigger.** A node returns after its peers have trimmed their logs.

**Cause.** A rebuild linked the outdated copy's tables, and checked the hash of each before it installed them. While writes are slow, those reads get half of `--recovery-rate` and a share of the paced rate.
By calculation, 5 TB then took up to 26 hours, and 1.4 hours at 1 GB/s. Each shard lacked its third copy until its turn had ended.

**Fix.** The direct replacement of a copy that could otherwise have caught up from the log [checks only the sizes of that copy's tables](../rebuilds.md#which-links-need-no-check). Every other rebuild still checks the hashes.

**Tests.** In `TestReturningNodeReceivesAndReadsOnlyWhatItLacks` the node read 16.2 MB of a copy of 17.8 MB without the fix, and reads none with it.
`TestCorruptedTableOfAReturningNodeIsReplaced` and `internal/engine/linked_tables_test.go` flip a bit in a kept table, and fail if all links are trusted. `TestOnlyACopyThatCouldHaveCaughtUpIsAnIntactPredecessor` has the rule's cases.

**Cost.** As after a catch-up from the log, a corrupted block stays in an in-sync copy until a read, a merge, the scrub or `verify` finds it. A node that restarts again during its return checks the hashes of the copies that it has not finished.

**A race in the fix.** `MarkDamaged` used the engine's store before it waited for `Open`, and the store's filter loader can find damage before `Open` has set that field. A node that started with a damaged filter could have crashed.
The race detector found it in the whole CI run, because only the new tests had run under it. The two tests of bit flips in tables failed 3 of 12 runs under `-race` before the wait was added, and none of 12 after.
