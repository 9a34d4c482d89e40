# The cluster version

## Problem

Each wire change needed a full stop, and the next features change log entries, commands and messages. `c95852f` is released, so it
cannot be changed: it skips commands that it does not know, drops unknown fields of the state, and keeps unknown fields inside a record.

## Design

The state has one number, and every feature asks `State.IsUpgradeFinalized`. A state without the number means the released formats.

| Question | Options | Choice |
|---|---|---|
| How does the control plane know what a node supports? | The leader's sessions; a field in the node's record | The record. Sessions miss a node that is down, and a check outside the Raft entry races with a rollback. Released controllers clone the record with its unknown fields, so all controllers still compute the same state, and a rolled-back node clears the field by registering |
| When does a node raise `node.json`? | When it sees the finalized state; in a step before that | Before. With one step, a primary that has the state can send a new entry to a replica that lacks it. The replica would store a new format in a directory that the released binary still opens |
| A new request reaches a released leader | Stop at it; apply it; refuse it | That leader commits the request and stores "admin operation <nil> does not change the cluster state". A new controller must store the same bytes, so before finalization `Apply` treats every newer operation as undecoded. The rule is one field-number check, so later operations need no code |
| An unknown committed command | Stop the process | Also apply no later entry and take no snapshot. Raft keeps calling the state machine until the process has ended, and a snapshot would make the skip permanent |
| A new cluster | Always the latest | The lowest that its controllers support, so that a new `init` does not lock out released controllers. `init --cluster-version 1` is for tests and cautious operators |

So `finalize-upgrade` has three idempotent steps: all controllers fsync their format version; `required_version` commits, and nodes fsync
theirs; after all live nodes have applied that, `cluster_version` commits. A node that is down at that moment raises its format with its next state.
If the command is interrupted after the first step, the cluster is not finalized but its controllers cannot roll back; repeating the command completes it.

## Test

`tests/upgrade` builds `c95852f` from Git and runs three nodes and three controllers with TLS under 300 checked requests a second. It upgrades
the nodes first, rolls everything back, upgrades the controllers first, and finalizes. Each direction also rebuilds a wiped node from the other release.
The first run took 87 s with the build, on a shared machine: 0 lost, 0 stale, 0 abandoned, and a longest wait of 50 ms. Every wait in it is on a condition.
It does not force a snapshot transfer between releases, because the small log retention that would cause one triggers a known fault of the released binary.

## Version 3: named versions

`IsUpgradeFinalized` meant "at `LatestVersion`", at 42 call sites. Raising that constant would have switched off retention, snapshots and the feed
in every running cluster until its next finalization, and changed the replay of committed Raft entries.

| Question | Options | Choice |
|---|---|---|
| How does a feature ask? | One number per feature, as Pebble has; one per release, with named aliases | The second. Operators finalize once per release, so further numbers would be states that nobody runs or tests |
| The 42 checks for version 2 | Rename them; delete them | Delete all but those in `core/cluster` that a Raft log of version 1 replays. A cluster no longer serves at version 1; see [One engine](one-engine.md) |
| Gateways of the previous release | Ignore them; make finalization wait | Wait. They are not in the state, and one that receives `required_version` 3 exits. The leader checks its sessions. A gateway that is disconnected at that moment is refused by the wire version later |
| A new command against an old node | Trust its 200 | That node's leader answers "already finalized" for version 2, and the command printed "The cluster version is 3". The response now carries the version |
