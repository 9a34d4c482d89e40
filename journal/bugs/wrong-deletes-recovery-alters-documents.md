# The wrong-deletes procedure altered documents

A model-run test of backups found it. An 18-digit number was rounded, and a state lost its external version, so that an older state replaced it.

**Cause.** `jq` parsed numbers as doubles, and its `create` action had no version.

**Fix.** The procedure selects whole export lines with `grep`, and imports them with `--keep-existing`. See [the shortened
retention](retention-recovery-overwrites-newer.md).

**Why the earlier commands cannot be made safe.** `jq` changes the number outside the product, also when it reads `_source_text`. The cluster then receives a valid `create` with another number and no version,
for a key whose tombstone has been purged. It must store that as it is.

**Test.** `TestRecoveryFromMistakes` runs the manual's commands with later writes present, and failed with the earlier commands.

**Why syncset cannot prevent it.** These ways were considered, and [the guide](../../docs/backup.md#recover-from-a-mistake) now states the limit.

| Way | Why it fails |
|---|---|
| Export long numbers so that `jq` keeps them | The old filter parses `_source` and `_source_text` alike. A quoted number would survive, but as a string, which is another alteration |
| Export lines on which the old filter fails | Every other program that reads `_source` would fail too, and existing export files would stay as they are |
| Refuse a `create` without a version in an index with `version_time_unit` | Every scan is such a `create` |
| Refuse a number that looks rounded | 340123451234567900 is a valid number, and the request is byte for byte that of a client that means it |
| Compare with the deleted document | It may have been erased, and its tombstone purged |

**Cost.** A recovered document has its version from the snapshot, which is below that of its deletion.
