# One unreadable shard blocked the feed of the others

**Found by** a model-run check of recorded histories. With a primary that could not commit its no-op, every poll took 8 s and got 503, although other
shards had changes.

**Cause.** The cluster state listed the primary as available. A round lasts as long as its slowest read, and the first round had the whole timeout, so
the backlogs were never read.

**Fix.** The first round gets an eighth of the timeout, and a round of backlogs three quarters of the rest. A shard that times out is skipped by all
requests of the process for four times that duration, at most 10 s, or until its configuration changes. It gets the remaining time if the page would
be empty.

A fixed short timeout would starve a slow shard instead, so it doubles after each timeout, up to half of the remaining time.

**Test.** `TestUnreachableShardDoesNotBlockTheFeed`, which I saw fail without the fix. `TestSlowShardProgressesBesideFastOnes` guards against the
opposite mistake.

**Cost.** In a range of several shards, a disk read that needs more than three quarters of `timeout` now fails. A shard that recovers without a new
configuration can be read up to 10 s late.
