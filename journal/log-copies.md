# Log copies

## Problem

With two of its three nodes down, a shard refused writes until a whole copy was rebuilt: 48 s for a small shard on a slow link, and minutes to hours for one of 13 GB.
With one of three zones down, any further failure did that to every shard of the failed node. A write must still reach two disks, but the second disk needs only that write.

## Decision

[The protocol](../docs/protocol.md#log-copies) has the rules. The first design, which a randomized model had checked, differed in three ways.

| Question | Chosen | First design |
|---|---|---|
| Does a log copy become complete? | No. The ordinary rebuild makes another copy, with its own id, and the log copy is then deleted | A snapshot is installed under its log. That needs an atomic install that keeps the log, and an old disk can make a complete member incomplete again, so every seal reply must say which it is. The chosen way sends the entries of the rebuild's duration twice |
| How does it join? | As a failed member that was never verified, which the existing verification handles | As a recovering copy. A node would have two of those, because the rebuild has usually started on it already |
| Who fixes `log_start`? | The change that creates the first log copy, from the primary's proposal. A node creates the copy from the state alone | The change that adds it. Appends would have to carry the start, and the state would have to refuse a later one |

Base copies are a list of their own, and not a flag on recovering copies. So the rebuild of a base copy that cannot catch up needs no exception, and goes beside it.
The planner sees a shard without its log copies, and so rebuilds it as urgently as before.

A log copy's first entry in the node's log holds its start. The alternative, an empty engine at that position, would put a manifest's sync for each of hundreds of shards before the first write.
Only its uncommitted entries are in memory, also after a restart.

## Evidence

These are model-run measurements on 8 cores of a busy machine, in single runs.

| Test | Result |
|---|---|
| A shard of 12.5 MB with `--recovery-rate=64KiB`, whose rebuild takes over three minutes; two nodes killed | The next write took 52 to 90 ms in ten runs, also when the primary was among them |
| `rack-and-node-crash`: nine nodes, 1,100 shards, 3,000 requests/s | 366 shards had one copy left, and at most 102 had a log copy at once. The longest wait was 156 ms. No request through a surviving node failed, and none was lost |
| The same shard, with two nodes paused instead | 625 ms, and 650 ms when the primary was among them |
| 30,000 seeds of the simulator | 11,839 log copies were verified, and 1,837 base copies promoted. One seed failed, 27544, in a cluster that never had a log copy |

A copy of 10 GB and 200,000 seeds have not been run.

| Wrong rule | Spin | Simulator |
|---|---|---|
| Start at the primary's last entry | A base copy lacks the start | A write commits on one disk |
| Start each log copy at the current checkpoint | A base copy lacks the start | The shard stays unavailable after the survivor's loss |
| Replace a base copy by an empty one | A base copy lacks the start | The shard stays unavailable |
| Take a base copy for a witness | A write is lost | A write is lost |
| Fetch from a lower answer | A write is lost | The shard stays unavailable, because the candidate refuses to replace what it has applied |
| Add a base copy, then promote it | A write is lost | A verified member lacks an acknowledged write |
| Promote a log copy. This replaces "trust the state for completeness", which cannot go wrong when no id changes its kind | The primary has no documents | The same |

## What failed

- `recover-cluster` first did not keep an unlisted log copy if no complete copy could continue from it. One seed in 6,000 with log copies found that.
- A log copy applies nothing, and so at first wrote no lazy commit marks. The simulator's check of the quarantine found that in three of 30,000 seeds.
- An unlisted log copy stays for the 5 s of the liveness check, which was also `_forcemerge`'s whole timeout. That request failed on a green cluster, and now waits longer for a green shard.
- The Spin model first asserted that no copy ever gives up an acknowledged entry. A log copy that is not verified yet may do so for a deposed primary, and no acknowledgement has counted it.
  That false violation also hid that the model could not reach the schedule of a fetch from a lower answer.

## Limits

[A test by someone else](tests/log-copies.md) removed four earlier limits, and lists others.

- A primary's log is kept from `log_start` on only while its disk has space. Without it, the shard waits for the rebuild if its log copy fails.
- A log copy's node copies its entries forward whenever the log is trimmed, and keeps the whole log once they are more than half of it.

## A mutation that stopped failing

Once rebuilt copies were sealed as candidates, the scenario for "add a base copy and then promote it" passed with that mutation. The old primary learned of the seal from the rebuild on the log copy's node, and stopped writing.
The scenario now cuts the primary off from that node before the seal. Its expected output is unchanged, and the mutation again violates P1.
