# A cluster runs at two versions only

## Problem

Release 0.4.0 could serve at the cluster versions 2, 3 and 4. About 90 gates chose between old and new behavior, in replication, backups, the change feed and the API.
Each old branch kept a bug that its new branch had fixed, and two known losses existed only below version 4. Version 5 would have added a fourth variant.

## Decision

A cluster serves at version 4 or 5. Every gate for a lower version is deleted, with the code behind it. Older data is converted after a full stop.

### Replay of old Raft entries

A controller's log can begin at version 1, also in a finalized cluster of 0.4.0, and controllers of both releases apply it side by side during a rolling upgrade.

| Option | Result |
|---|---|
| Apply old entries with today's rules | Controllers would diverge. Of 21 old rules, 16 change a delta in the recorded cases below |
| Require a Raft snapshot at version 4 or later | 0.4.0 takes none when it finalizes, and cannot be changed. A quiet cluster could not upgrade without a stop |
| Keep the old rules in the state machine | Chosen. They are 21 conditions of one to three lines |

Those conditions call `isReplayBefore`, which is private to `core/cluster`, so no other package can grow an old branch again. Code that only builds a request has none.
`TestCommandsOfEarlierVersionsGiveTheSameDeltas` compares `Apply` at the versions 1 to 4 with the deltas of 0.4.0. Its cases are the distinct single-change commands that the
unit tests, the scenarios and 100 seeds of that release applied. It also catches a new rule that lacks its gate on version 5. It fails for the removal of 16 of the 21 conditions.
It has no case for the user limit of version 1, unknown requests, template digests, restored positions and deletion protection.

### Conversion

| Question | Choice |
|---|---|
| To which version? | To 4, followed by the usual `finalize-upgrade`. Going to 5 at once would need a second implementation of that command's steps |
| When does a controller's format rise? | At its start with `--convert-data`, since it may lead and convert the cluster |
| When does a node's format rise? | With its first cluster state, as after a missed finalization. The format says which files the log must have, so raising it before the log is opened would report their absence as a loss. An interrupted node therefore needs the flag again |
| A node that missed the finalization of 0.4.0 | It cannot tell that from an old cluster before it has opened its directory, so it needs the flag too, but no full stop. If the cluster is old after all, it exits at its first state |
| An interrupted finalization of 0.4.0 | Controllers at format 4 start without the flag, and their leader completes it. It uses the ordinary change if every node last ran 0.4.0, because controllers of that release stop at `convert_to_version` |

A new directory has format 4 before it has a log. So the log's expected files depend on the registration too.

## What stays

- The second round of a write stays, and now applies at every version.
- Readers of old data stay: tables of version 1, logs without a range file, feed cursors without a term, and every snapshot format.
- The engine still makes 0.2.0 refuse a directory during the rewrite of its tables, because the node's format is 2 at that time.
- If histories diverged while the cluster was below version 4, its states have no leaderships that would show it, also after a conversion.

## Tests that changed

Four scenarios needed a write with one round. Each already had a twin that reads between the two rounds, so they are deleted.
The rule of the scenario `commit_record_after_finalization` now applies only when a shard gets its first replica. The simulator's checker exempts such a shard,
so `TestConflictWaitsForTheCommitRecordOfAWriteFromBeforeTheFirstReplica` replaces the scenario and its mutation.

## What went wrong

`HasVersion` is false for a missing state, so each gate was also a nil check. Without the gate on gateway grants, a restarted node panicked if a gateway's attempt arrived
before its registration. The unit tests and the simulator passed. The upgrade under the independent check found it, and `TestUnregisteredNodeRefusesAGatewaysAttempt` covers it now.
