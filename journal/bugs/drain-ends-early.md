# drain reported success before any copy had moved

**Found by** a model-run test of the operator's tools. After a pause of 1.5 s, `syncset drain` said "drained" and exited 0, while three shards lacked a copy.

**Cause.** The paused node's members became recovering copies, and `CountCopiesToDrain` ignored those on a down node.

**Fix.** They always count. Placement drops them once their shard is complete elsewhere. `status` uses the same count.

**Tests.** `TestDrainCountsRecoveringCopiesOfDownNode`, which fails if they are not counted.

**Cost and limits.** The drain of a dead node now waits for the rebuild.
