# A reused log segment kept a deleted document

**Found by** a script for the same bug in release 0.3.0. [Segment reuse](../segment-reuse.md) brought it back, because the refill had removed it.

**Trigger.** Large documents closed each segment early, so its end was never overwritten. The bytes there survived every reuse, beyond the bound in the manual. A stop, or an erasure that was interrupted, left such an end too.

**Fix.** The maintenance goroutine writes filler over the end of a reused segment, syncs it, and only then writes the index file with the new fingerprints. The index file thus proves that no old byte remains.
Recovery repeats the overwrite for each closed segment without one, and cuts the newest segment as before. The filler starts after the block of the durable end record, so no batch's proof depends on it.

**Rejected.** My first plan was to write the filler in `closeActiveSegment`, as release 0.4.0 did. That delays a batch by up to a segment's write, which was a bug once, so erased segments needed an exception, and the exception kept old bytes after a crash.

**Tests.** Three tests in `internal/wal/old_bytes_test.go` failed without the fix, one of them with a power loss before each file operation. Four mutations cover it.

**Cost.** Per segment, at most the size of the record that did not fit, which is below 1% for documents of up to 128 KiB, and one sync outside the write path. Documents of just over half a segment double the log's bytes.
