# Uploads that saturated the links got healthy copies removed (open in part)

**Found by** [simulations in unreleased work](../fixes-from-unreleased-work.md#saturated-links), and reproduced on real processes by a model-run test.
Three nodes with 120 shards each received at most 40 Mbit/s, and 48 clients uploaded batches of 400 kB. Copies were removed within 3 s in every run, also on `99148f8`.

**Cause.** Entries and their replies waited behind the uploads for longer than `--failure-timeout`, so the primaries reported their replicas as failed.

**Fix.** The transport already reports frames that arrive slowly. If those from two racks have done so within 10 s, one bad link, node or rack does not explain it, and the node's primaries wait ten times as long.
A node that is short of CPU time has the same rule with a factor of three. The leader's verdicts do not change on a crashed or silent node: one that was paused during the saturation was declared down after 0.6 to 0.7 s.

**That was not enough.** In 5 of 44 starts of the uploads, the first node to saturate was called slow, and its copies left the in-sync sets. Nodes now report the saturation in the optional field `LatencyReport.is_congested`.
While most do, only a slow disk gets a verdict. None of 44 starts then had one.

No copy was removed in 24 runs of 14 s and in three of four runs of 45 s. In the fourth, at a load average of about 140, a node was briefly declared down; the cause was not recorded.
Other runs under such load lost nodes in the same second in separate clusters, some with "stalled disks" in memory, which points to stalls of the machine. The longer timeout alone also passed one run each at 100 and 200 Mbit/s.

**Not ported.** The unreleased fix also paces writes for a recovering copy. Without that, a copy that was removed for another reason may still stay out until the saturation ends.

**Tests.** `TestCongestionExtendsAMembersTimeoutUpToALimit` fails without the longer timeout, and `TestLateLinksMakeNoNodeSlowWhileMostNodesAreCongested` without the exemption. `TestOnlyRecentSlowFramesOfTwoRacksAreCongestion` covers the evidence.

**Cost.** During saturation, and for 10 s after it, writes wait up to 6 s instead of 0.6 s for a replica, or [3 s if the primary reaches it on no path](congestion-delays-partition-failover.md). A node with a narrow link keeps its roles meanwhile. Heavy packet loss can look like saturation.
A queue of frames that each arrive within 50 ms is not noticed.

**The evidence expired.** Once [the scheduler's limit](../limit-experiments.md) was on, copies were removed after 23 to 39 s in 6 of 14 runs on a busy machine, and rejoined at once. Probably the frames were then too small to arrive slowly, while the links still lost packets.
An acknowledgement that takes 200 ms now prolongs a congestion, but starts none. None of 11 runs that lasted then had a removal. `TestLateAcknowledgementsProlongCongestion` covers it.
The cost is that a node whose peers in two racks each take that long once in every 10 s keeps the longer timeout.

**What remains.** The twelfth run lost copies in the first second of the uploads, probably before frames of two racks had arrived slowly. `tests/knownbugs/testdata/gaps/saturated-link-removes-copies/repro.py` is expected to fail in such runs.
