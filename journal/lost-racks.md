# Lost racks

## Problem

With one of three zones down, the planner did not rebuild the zone's copies after `--rebuild-delay`. But a restart of 2 s on a surviving node left its shards below `min_in_sync_copies`, so each got a replacement at once, in a zone that already had a copy.
Nothing cancelled that replacement when the node returned, because the shard still had fewer than three copies. A rolling restart thus put a third copy of every shard into two zones, which needs half as much disk space again.

Three more faults had the same cause, that a shard counted as complete only with `target_copy_count` members. A drain never ended, primaries were not balanced after a restart, and with two racks the lost one was rebuilt in the other.

## Options

1. **Delay the urgent replacement.** Not built: the shard would refuse writes, or depend on a log copy, for longer.
2. **Cancel only the recovering copies.** Not built. A small replacement joins before the node returns, and two copies in one rack can join before the third, so extra members would remain.
3. **A lower target while a rack is lost** (chosen). `getLiveCopyTarget` is the number of racks that are up, and at least `min_in_sync_copies`. A shard that has reached it drops recovering copies that add no rack, drops surplus members, and takes part in the balancing of primaries.
   The target follows from the nodes' liveness, so there is no new state and no option. Removing the rack's nodes ends the loss, and so forces the rebuild.

## What the first version got wrong

- It dropped a surplus member as soon as a rack was down. A simulator scenario showed a drain that went from three members to two during an outage of 3 s. Members are now dropped only after the rack has been down for the rebuild delay.
- When the zone's first node returned, the others were already past their rebuild delay, and 30 copies of 48 shards were rebuilt on the first ones within 3 s in the model. The first node's return now restarts the delay of the others, but only if shards were waiting for the rack.

A shard that has three members in two racks keeps them when a third rack joins and fails, unless it was already receiving a copy there. In that case it goes to two members, like the shards whose move had ended.

## Measured

`TestLostZoneIsNotRebuiltUntilItsNodesAreRemoved` ran once on six node processes with 12 shards and 200 requests/s, on a shared machine. It kills a zone, restarts each survivor, returns the zone, kills it again and removes its nodes.
No request failed. The longest wait of the whole run, the handoffs after the zone's return included, was 130 ms, when a survivor was killed.
