# The wrong-deletes procedure altered documents

A model-run test of backups found it. An 18-digit number was rounded, and a state lost its external version, so that an older state replaced it.

**Cause.** `jq` parsed numbers as doubles, and its `create` action had no version.

**Fix.** The procedure selects whole export lines with `grep`, and imports them with `--keep-existing`. See [the shortened
retention](bug-retention-recovery-overwrites-newer.md).

**Why the earlier commands cannot be made safe.** `jq` changes the number outside the product, also when it reads `_source_text`. The cluster then receives a valid `create` with another number and no version,
for a key whose tombstone has been purged. It must store that as it is.

**Test.** `TestRecoveryFromMistakes` runs the manual's commands with later writes present, and failed with the earlier commands.

`tests/knownbugs/testdata/gaps/wrong-deletes-recovery-alters-documents/repro.py` runs the earlier command, and is expected to fail.

**Cost.** A recovered document has its version from the snapshot, which is below that of its deletion.
