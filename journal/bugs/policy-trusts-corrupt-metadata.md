# A policy still deleted the last restorable snapshot

A model-run test of the backup fixes found it. One bit was flipped in the successor's metadata, or in the first snapshot of a restored index.

**Cause.** The read-back omitted the metadata object. It also matched successors by index uuid, which a restore changes.

**Fix.** It reads the metadata, and counts the source of a restored index as that index's first snapshot.

**Test.** Two cases of `TestPolicyDeletesOnlyOnProof`. Both failed without the fix.

**Cost.** One snapshot of a restored index is read back entirely.
