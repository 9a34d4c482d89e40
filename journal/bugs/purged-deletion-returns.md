# An older copy's salvaged file, imported first, revived a purged deletion

**Found by** a model-run test of the imports on real processes. [An earlier fix](separate-salvage-revives-purged-deletion.md) had only reported this order.

**How it showed.** After both imports the deleted document was readable. The second one failed with "deleted documents may remain", and named none.

**Cause.** A purged deletion has no line. The earlier fix rejected a scan of the shard, because a file from which an operator has removed lines would delete documents.

**Fix.** If `salvage` could read everything, its last line has a checksum of the file's keys, and an origin at the purge horizon of a complete copy. After a failed purge check, the import reads each affected shard,
and asks the primary about every stored key that the file lacks. With a matching checksum it merges a deletion with that origin. That is an ordinary merge, so it replaces only an earlier record of the same history, and never a client's write.
Whatever remains is printed by id, and the import fails as before.

| Option | Verdict |
|---|---|
| A trailer line | Release 0.5.0 would store it as a document. It ignores unknown members of `fields` |
| A count of lines | Two concatenated parts can have the right count |
| Spare the documents that the later copy has expired | The primary would need a second horizon. One `salvage` of both copies omits them too |
| Compute the affected shard from the file's keys | An index with more shards can hold a deleted key where no line goes. One check per shard needs no routing |

**Test.** `TestLaterFileRemovesOrNamesPurgedDeletions`, `TestModelRemovesOrNamesExactlyThePurgedDeletions` with two mutations, and `TestSeparateFilesNeverReviveAPurgedDeletionSilently`, which had expected only the report.

**What remains.** The document is readable between the two imports: nothing in the shard or the first file knows of its deletion. A damaged copy cannot tell a deleted document from an unreadable one, so those are only named.

**Cost.** 8 bytes of the import's memory per salvaged line. The shard is read only after a failed purge check.
