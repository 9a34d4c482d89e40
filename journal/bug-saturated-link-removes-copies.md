# Uploads that saturated the links got healthy copies removed

**Found by** [simulations in unreleased work](fixes-from-unreleased-work.md#saturated-links), and reproduced on real processes by a model-run test.
Three nodes with 120 shards each received at most 40 Mbit/s, and 48 clients uploaded batches of 400 kB. Copies were removed within 3 s in every run, also on `99148f8`.

**Cause.** Entries and their replies waited behind the uploads for longer than `--failure-timeout`, so the primaries reported their replicas as failed.

**Fix.** The transport already reports frames that arrive slowly. If those of two nodes have done so within 10 s, one bad link or peer does not explain it, and the node's primaries wait ten times as long.
A node that is short of CPU time has the same rule with a factor of three. The leader's verdicts do not change, so a crashed or silent node fails over as before, and so does one with a hung disk.

In 45 s at 40, 100 and 200 Mbit/s, no copy was removed. Earlier runs of the fix, at a load average above 200, lost nodes to stalls of the machine, which the leader mostly reported as stalled disks.

**Not ported.** The unreleased fix also paces writes for a recovering copy, and exempts busy nodes from slow verdicts. These runs needed neither. A copy that was removed for another reason may still stay out until the saturation ends.

**Tests.** `TestCongestionExtendsAMembersTimeoutUpToALimit` fails without the longer timeout. `TestOnlyRecentSlowFramesOfTwoNodesAreCongestion` covers the evidence.

**Cost.** During saturation, and for 10 s after it, writes wait up to 6 s instead of 0.6 s for a replica that the leader hears but the primary reaches on no path. Heavy packet loss can look like saturation.
A queue of frames that each arrive within 50 ms is not noticed.
