# The promotion of a base copy raises a false warning about old disks (open)

**Found by** [the fourth run on 24 machines](../where-the-time-goes.md). Nodes warned 20 times that their quarantine held writes that may have been acknowledged, although no disk was old. Nothing was lost.
Five of the ten named shards match such a promotion in the leader's log.

**Cause.** `promoteCopy` records an unverified term unless the candidate is a verified member. A base copy never is, even if a verified log copy has answered the seal, and so proves that the replaced writes were not acknowledged.
Those writes then count as unproven, and `remove-node` refuses until `discard-quarantine`. [Log copies for slow members](../log-copies-for-slow-members.md) have made such promotions common.

**Likely fix, not tried.** A promotion is verified if a verified member is among its replies, and the candidate has fetched up to that reply. The simulator's checker shares today's assumption, and must change too.
The present rule errs toward keeping data, so a change needs its own mutation and a tester.

**Test.** `tests/knownbugs/testdata/gaps/base-promotion-raises-false-warning/repro.py` is expected to fail. It runs the state machine, and no processes.
