# A new leader removed full members that had no replacement

**Found by** a model-run test of the fixes. [The reservation of a replacement's space](full-disk-removal-reserves-no-space.md) missed this case, which was never released. Nothing was lost.

**Symptom.** The only other node of a full node's rack had space for one copy, and one shard had given up its full member. After restarts of the leader, five shards acknowledged writes on two copies until space was freed. That happened in three runs of three, and not without the restarts.

**Cause.** A new leader learns of a full disk from the first heartbeat, but of copy sizes up to a second later. Meanwhile a copy seemed to need no space, and no shard had a reservation. So the leader started moves that did not fit,
removed the full members because each shard had a receiver, and then dropped the moves.

**Wrong guess.** The code suggested only that a reservation could be late. A build that logged each removal showed that all had passed by their receivers.

**Fix.** A full member is neither moved nor removed until every working node has sent a disk report. The wait ends 3 s after the leader's start or a node's return, so a silent node cannot block it. A shard below `min_in_sync_copies` does not wait.

**Elsewhere.** A new leader can still start a drain's move, or an overdue rebuild, of unknown size. That can take reserved space, but removes no member.

**Test.** `TestNewLeaderKeepsTheSpaceOfAFullMembersReplacement` fails without the fix.

**Cost.** If a disk fills just as the leader changes or a node joins, its shards refuse writes for about a second longer. No format or message changes.
