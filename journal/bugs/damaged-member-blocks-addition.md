# A damaged member kept its replacement from being added

**Found by** the simulator, at seeds 95211 and 106608. [The barrier before an addition](non-member-blocks-healthy-shard.md) caused it.

**How it showed.** The shard stayed yellow, and its configuration version rose every 24 ms.

**Cause.** The primary kept asking to verify a member that had caught up before its damage was reported. The control plane ignored that, but raised the version, which restarted the replacement's barrier.

**Fix.** A primary requests no addition for a member that is recorded as damaged.

**Test.** `TestFixedBugsStayFixed` has both seeds, which failed before the fix.

**Cost.** None.
