# An isolated rack took over whole in-sync sets

A model-run test with a recorded history cut one rack off from the other nodes, and then killed it. Up to four of 20 shards had both members there, and a fifth
of the acknowledged writes were unreadable.

**Cause.** A primary that had lost both replicas got an urgent replacement in its own rack, whose addition removed both healthy replicas. That raced with the
replacement of the primary, and won whenever the limit of degraded nodes delayed the verdict.

**Fix.** The planner puts no copy in a shared rack while the shard has two failed members that are verified and on healthy nodes outside the primary's rack,
since one of them is about to be promoted. The limit of degraded nodes [no longer applies to one rack](second-hung-disk-never-fails-over.md). That change
alone would leave the race.

**Test.** `TestIsolatedPrimaryGetsNoReplacementInItsOwnRack` delays the seal replies, so that the replacement would win. It failed without the fix.

**Cost and limits.** If all three racks are cut off from each other, shards refuse writes instead of moving into one rack. No format or protocol changes.
