# A reused log segment kept a deleted document

**Found by** a script for the same bug in release 0.3.0. [Segment reuse](../segment-reuse.md) brought it back, because the refill had removed it.

**Trigger.** Large documents closed each segment early, so its end was never overwritten. The bytes there survived every reuse, beyond the bound in the manual. A stop, or an erasure that was interrupted, left such an end too.

**Fix.** The maintenance goroutine writes filler over the end of a reused segment, syncs it, and only then writes the index file with the new fingerprints. The index file thus proves that no old byte remains.
Recovery repeats the overwrite for each closed segment without one, and cuts the newest segment as before. The filler starts after the block of the durable end record, so no batch's proof depends on it.

**Rejected.** My first plan was to write the filler in `closeActiveSegment`, as release 0.4.0 did. That delays a batch by up to a segment's write, which was a bug once, so erased segments needed an exception, and the exception kept old bytes after a crash.

**Tests.** Three tests in `internal/wal/old_bytes_test.go` failed without the fix, one of them with a power loss before each file operation. Four mutations cover it.

**Cost.** Per segment, at most the size of the record that did not fit, which is below 1% for documents of up to 128 KiB, and one sync outside the write path. Documents of just over half a segment double the log's bytes.

## The earlier scripts after segment reuse

The 34 scripts on logs, power cuts, full disks and old disks were repeated with this fix. None showed its bug: 29 passed, and five could not set up their case, with the same errors as on the parent of `9e7ceff9`, which added the reuse.

| Script | Why it cannot finish |
|---|---|
| `lost-segment-before-finalize`, `rollback-after-interrupted-finalize` | They upgrade 0.2.0 without a full stop. Both pass with 0.4.0 as the previous release |
| `rollback-during-conversion` | It waits in vain for the log line of a third conversion. The cause was not examined |
| `intact-copy-truncated-without-alarm` | The two old disks get no primary, so the loss that it needs does not happen |
| `salvage-applies-vanished-write` | `salvage` now lists the unconfirmed deletion with `"_unconfirmed":true`, and the script cannot parse a line without `_source` |

Four runs of random power cuts under load, with segments of 1 MiB, had 135 cuts and 194,000 acknowledged writes, and returned no wrong value. Two had documents of 90 KB, which close segments early.
The first of those failed its final read. In the second, the same request for 500 such documents got a 413, and requests for 50 found every document.
