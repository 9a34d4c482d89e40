# Raising `min_in_sync_copies`

A shard's minimum rises only as copies join. The settings update was acknowledged and shown at once, so after adding the first replica a
user saw a minimum of 2 while one copy acknowledged writes, against P7.

| Option | Verdict |
|---|---|
| Enforce the new minimum at once | Adding a replica would refuse writes for the whole transfer, and a primary without the new state would still not enforce it |
| **Acknowledge and show it once every shard's committed minimum has risen** | Writes continue, and each answer is true |

We expected to need a confirmation from each primary, as a [deletion](index-deletion.md) does. None is needed: a primary requires a copy before it asks
for its addition, and only the control plane removes one. So the committed minimum holds even for a primary that has not heard of it. Only
that primary's `_shards.successful` would be too low, so it now counts requested additions.

A timeout gives `"acknowledged": false`, not an error, because the other settings are already in effect.

Reading this code showed a second fault. An update replaces all settings with those that the node has merged, so a concurrent change
of `refresh_interval` could undo an acknowledged minimum. The update is now conditional on the settings that it read, and is merged again after a conflict.

`TestRaisedMinimumIsAcknowledgedOnlyOnceItHolds` failed on real processes before the change. `TestSettingsUpdateKeepsConcurrentlyRaisedMinimum` covers the
second fault. The simulator compares each acknowledgement's copy count with the minimum that was committed when its write started.
