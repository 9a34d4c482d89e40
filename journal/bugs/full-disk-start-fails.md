# A node could not start after its disk had filled during a bulk load

**Found by** a model-run test of earlier fixes (`followup/full-disk-start-fails`). Each start exited with `write log/replacement.tmp: no space left on device`.

**Cause.** A start copies the newest log segment, of up to 16 MiB, but frees only 4 MiB.

**Fix.** Without that space it [closes the segment in place](../full-disk.md). It syncs the unproven records again, and then writes the end record.

**Test.** `TestNewestSegmentIsClosedInPlaceOnAFullDisk`, which also cuts the power during that recovery. It failed without the fix.
