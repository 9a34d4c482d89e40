# A leader's corrupt snapshot blocks a rebuild, and then causes a panic

**Symptom.** A model-run test of the storage found it. An emptied controller never caught up, and the leader's next start panicked.

**Cause.** Nothing replaced an unreadable snapshot. At a start, the library fell back to an older one whose following entries were trimmed.

**Fix.** A failed read logs a warning and writes a new snapshot from memory. Only the newest snapshot is listed, and a start verifies it.

**Failed attempts.** The first version never replaced it in the test. The library takes no snapshot while a configuration is the last entry, so a
barrier now comes first.

**Test.** `TestCorruptSnapshotIsReplacedOrRefused` failed without the replacement.

**Cost and limits.** A controller that starts with a corrupt newest snapshot exits, and must be emptied.
