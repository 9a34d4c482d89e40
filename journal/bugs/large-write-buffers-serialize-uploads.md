# A slow upload with large write buffers blocks a snapshot to another repository

**Found by** a model-run test of what [an earlier fix](slow-upload-blocks-other-repository.md) left open.
Two shards on a node with `--memory-budget 8GiB` had 40 MB of buffered writes each. While one uploaded at 50 kB/s, the other's snapshot to an unthrottled repository did not end within 20 s. Alone it took 0.3 s.

**Cause.** Uploads reserve their write buffers from 64 MiB per node, whatever `--memory-budget` is, and all repositories share that limit.

**Fix.** Each location has its own 64 MiB. Uploads to one location still wait for each other, but they also share its rate limit.

**Rejected.** A limit that grows with `--memory-budget` would leave the same wait on small nodes.

**Test.** `TestLocationsShareNoLimit`.

**Cost.** Concurrent snapshots to different locations can each pin 64 MiB of write buffers, or those of one larger copy.
