# A flipped bit in a snapshot's metadata makes a controller skip entries

**Symptom.** A model-run test of the storage found it. Once that controller led, all nodes exited, and a removed retention returned.

**Cause.** The library's CRC covers only `state.bin`, and not the index, term and configuration in `meta.json`.

**Fix.** Each snapshot gets `meta.copy`, with a checksum. Either file repairs the other at each read. Metadata without a copy, such as an earlier
release's, must agree with the directory's name and with its own list of peers. Old snapshots are chosen for deletion by their names.

**Test.** `TestCorruptSnapshotMetadataIsRepairedOrRefused` failed with the library's own listing.

**Cost and limits.** One small file per snapshot, which earlier releases ignore.
