# Promotions without a node that is down

## Problem

In [the second run on 24 nodes](where-the-time-goes.md#the-same-job-with-stable-handling-of-slow-nodes), 5,389 of 7,871 promotions replaced a primary whose node was never declared down.
Only a degraded node loses its primaries in that way, but the leader did not log why a node was degraded. It now logs `declared a node degraded` with the cause.

## Reproduction

Nine processes in three racks had 108 shards and a light load, and one rack was killed. For 22 s, two of the three nodes of a second rack took turns at syncs that were 0.55 s longer.
No link was cut or saturated. The log showed two causes. Pausing the same nodes for 0.5 s at a time showed neither.

**A healthy primary was taken for isolated.** The evidence was a request to remove all replicas of a shard, and requests about two nodes that the leader still heard. Beside a lost rack, every removal is of a shard's last replica.
Two slow disks within 3 s therefore convicted their common peer for 10 s. Late acknowledgements were meant to refute that, but the leader ignores reports about a slow node, and a stalled disk acknowledges nothing.

**A stalled node regained primaries between its stalls.** It stayed up, because its shards needed it. Each stall moved its primaries by promotion, which put their new nodes above the primary limit.
Such a node hands off the excess even to a slow one, and that rule ignored the slow node's backoff. The backoff also never doubled, because only a verdict of down counted as a failure.

**Wrong guess.** We expected saturated links. Most of the promotions had the second cause, which has nothing to do with isolation.

## Options for the evidence of isolation

A removal request says that a replica made no progress. Isolation is a claim about paths, and only the link monitor tests those: a peer's transport answers pings without its disk or its event loop.

| Evidence | Verdict |
|---|---|
| Count acknowledgements of slow nodes too | A stalled disk sends none |
| The existing report of unresponsive nodes | It includes every attempt that timed out, which a stalled disk causes too |
| The existing suspicions | Any frame ends them, so they miss a node that receives but cannot send |
| **A new report of the peers that answer no ping on any path** | Chosen. A removal request or a blocked recovery counts only with it |

Nodes of 0.4.0 do not send that report, so the earlier rule applies until `finalize-upgrade`. The cost: a node whose connections are refused, not dropped, is called isolated after 0.3 s instead of at once.

## The backoff

A stall that begins after the node's backoff has ended now counts as a failure, even if the node stays up. Further stalls during the backoff only extend it, so one episode does not cost a node its primaries for 40 s.
A slow node in its backoff gets no primaries. The cost is that the other nodes exceed the primary limit meanwhile, as they would with that node down.

## Each change by itself

These are single runs of the reproduction on a busy machine, so only the counts mean much.

| Variant | Nodes called isolated | Promotions | Handoffs | Longest wait, s |
|---|---|---|---|---|
| Before | A healthy one, in both runs | 571, 553 | 1,115, 1,191 | 2.5, 2.5 |
| With the report of silent peers | None | 617 | 1,033 | 2.5 |
| And with log copies for slow members | None | 645 | 1,174 | 2.5 |
| And with the backoff | None | 188, 182 | 372, 391 | 1.7, 1.7 |

The remaining promotions are each node's first three stalls, while its backoff is still shorter than the time between two episodes. The logs of the run on 24 nodes cannot show how its promotions divide between the two causes.

[Removals on saturated links](bugs/saturated-link-removes-copies.md) are not of this family: they come from a primary's own timeout, not from a verdict of the leader. They did not occur in 18 starts of that bug's uploads, and it stays open.

**Tests.** `TestReplicasThatAnswerPingsDoNotMakeTheirPrimaryIsolated` and `TestRepeatedlyStalledNodeDoesNotRegainPrimariesBetweenStalls` fail without their fixes.
The isolated nodes of the older tests now also report their silent peers, as a real one does. Their assertions are unchanged.

**A fault of the checker.** The new reports changed the simulator's schedules, and seed 4,300,960 then failed P7. After `recover-cluster`, a restore had started again, and an unlisted copy of the first attempt applied its two deferred no-ops when the restore ended.
The checker took that copy for the start of the new history. It now ignores such a copy, and 12,000 seeds from 4,300,000 pass. A first correction ignored every copy of an earlier attempt, which was wrong: a recovery can choose one.

## On 24 machines

The next run at full size had 1,233 promotions. An entry with 23 named only a node that was not declared down, and one with 120 named such a node beside one that was. Both were in the first minute.
The run had other hosts and many other changes, so it does not isolate these two.
One node was called isolated three times. It also missed its heartbeats and stalled its disk in those seconds; whether its paths had really failed is unknown.
