# A drain that could not end was listed as a move

**Found by** a model-run test of operations. A node was drained while the only node of another rack was down. After 75 s `status` said "1 of 1 shards are moving a copy", and no problem named the drain.

**Cause.** Every green shard with a recovering copy counted as moving, also if that copy's node was down.

**Fix.** Only a recovering copy on a live node counts. The drain is then a problem, beside the node that is down.

**What remains.** The drain still waits for that rack. A move in a shard that is not green is not counted, so a drain during a restore can get "No copy is moving".

**Test.** `TestCopyOnADownNodeIsNoMove` failed without the fix.

**Cost.** None.
