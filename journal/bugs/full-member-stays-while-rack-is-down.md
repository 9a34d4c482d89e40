# While a rack was down, a full disk's copies stayed beside their replacements

A model-run test of the placement fixes stopped one of three racks, and then filled one disk. The replacements in that disk's rack joined the in-sync sets, but the full copies stayed too.
Half of the shards kept answering 429, also after the `drain` that `status` advised.

**Cause.** [The move off a full disk](full-disk-stops-its-shards.md) dropped its source only once `target_copy_count` other members were started, which two racks cannot provide.

**Fix.** The planner also drops a moving or draining member on a full disk once its rack has another started member, if the shard lacks only the copies of unavailable racks.
At least `min_in_sync_copies` started members remain. A primary is handed off first.

**Test.** `TestCopiesLeaveAFullDiskWhileARackIsDown` failed without the fix. It also checks that a copy without a replacement stays. The case passed with real processes and a full tmpfs,
and so did 15,000 simulator seeds.

**Cost and limits.** The drain of a node whose disk is not full still waits for the missing rack, since that member blocks no write. No format or protocol changes.
