# A lowered snapshot index makes a controller apply entries twice

**Symptom.** A model-run test of earlier leads found it. Its state diverged, and every node exited. A flipped address kept it from recovering.

**Cause.** `meta.json` had no checksum.

**Fix.** That of [the raised index](controller-snapshot-index-flip.md).

**Test.** `TestCorruptSnapshotMetadataIsRepairedOrRefused` changes the index, an address, a suffrage and the syntax. It failed with the library's own
listing.

**Cost and limits.** None beyond that fix.
