# A first snapshot went under a missing mount

A model-run test of backups found it. It was `SUCCESS`, and vanished when the mount returned.

**Cause.** An empty location was refused only once the cluster state had a backup time for it, which version 2 never has.

**Fix.** Registration writes the empty object `initialized`, and records the location in a hidden cluster setting, `syncset.internal.location_HASH`. A
recorded location must have that object or a snapshot's record, and never gets the object again. Refusing only a missing directory would not cover a
location that is the mount point. A new field would not have worked before finalization.

**Test.** `TestFirstSnapshotRefusesEmptiedLocation`. It failed on the commit before the fix.

**Cost.** One object and one setting per location. Earlier releases show the setting. A first registration under a missing mount still cannot be
detected.
