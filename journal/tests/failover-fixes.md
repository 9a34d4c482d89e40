# A test of the failover fixes

A model-run test of the fixes to placement, failure detection, additions, forwarding and the leader's replacement, with real processes.

**Recorded histories.** Six runs had 467 faults: one with 3,000 shards on 12 nodes, one mixed with `99148f8`, and one with the two fixes below. Every round recovered, `verify` passed, and no
acknowledged write was lost. The only violation, in the mixed cluster, was an item answered from a later one. That matches a known bug of `99148f8`, but its primary's version was not confirmed.

**Also tried.** Random drains, full disks, rack restarts and replica counts; one-way and large-packet losses around the leader; slow and hung controller disks; failing non-members without a majority;
and partitions between groups of racks. The urgent transfer slots were only read, and an attempt to keep a node without a state did not trigger.

**Found.** [An isolated rack kept healthy nodes degraded](../bugs/isolated-rack-blames-healthy-nodes.md), a regression, and [a full member stayed while a rack was down](../bugs/full-member-stays-while-rack-is-down.md), a gap.

**Changed tests.**
- `corrupt-copy` corrupts every copy of a node. It is as strict, and random runs still corrupt one.
- The rack check is new. It exempts a node for the rest of a run after one full disk, but convergence still requires distinct racks.
- Accepting a conflict without a version is weaker, but only for a retried write, and the conflict must still be real. The new check of item order is stricter.
- The resynchronization tests keep their limits, and CI runs them. They still run in parallel with each other.
- The failover harness, the controller's proxy and the hung-leader test are at least as strict. Four tests of the leader's replacement passed 12 times each with the race detector, four at a time on one core.
