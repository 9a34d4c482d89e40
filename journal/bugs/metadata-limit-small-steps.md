# Steps below 1 KiB pass the metadata limit

**Symptom.** A model-run test found it. Templates grew by 900 bytes per request to 17 MiB.

**Cause.** Any growth of at most 1 KiB was exempt, however often it was repeated.

**Fix.** Only a record whose whole size is at most 1 KiB is exempt, which the limits on their numbers bound. So are an index's settings up to that
size while its mappings do not grow.

**Test.** `TestSmallGrowthCountsTowardMetadataLimit` failed with the earlier exemption.

**Cost and limits.** Exempt records can still take the state above 16 MiB, so that a full state blocks no small daily index.
