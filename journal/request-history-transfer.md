# A joining copy gets its primary's request history

## Problem

A rack returned under load, and 11 writes got `write_outcome_unknown_exception` although nothing had failed. A copy that restarts from a flushed
engine, or installs a snapshot, has not seen the entries before that position. Its memory of requests was therefore complete only for requests sent
under the configuration that added it. Balancing handed it the primary one Raft entry later. A node that had been paused for 50 ms still had attempts
of the older configuration in flight, and the new primary could neither find them nor rule them out.

## Options

| Option | Verdict |
|---|---|
| `findHandoffTarget` skips a copy for some seconds after its addition | Not built. A forwarder's state can be arbitrarily old, so this only makes the fault rarer. Drains and stops choose their successor elsewhere, and cannot wait |
| The forwarder waits for the old primary's reply | Not built. It cannot tell a handoff from a promotion once it has skipped a state, so every failover would wait. An uncommitted write stays in doubt |
| An attempt carries its age, and the copy compares that with its own | Not built. Safety would depend on clock rates |
| The primary sends only each sender's highest request number | Not built. A write that was logged just before the copy's position would still be unknown |
| The primary sends its remembered writes too, before the addition | Built |

The copy asks in each accepting reply until it has the history, and the primary requests no addition or verification meanwhile. That costs one round
trip and at most 1,024 writes of about 14 bytes, plus a few bytes per sender. It also helps an unplanned promotion of a new member.

The export includes unapplied entries. Waiting until the primary has applied them, the first design, can deadlock: a new primary may need this very copy
to commit anything.

What remains is the limit of every copy: a request that has been in doubt for over 2 s and 1,024 later writes of its shard can be unknown. Before
`finalize-upgrade` no history is sent, because `4e7be89` refuses the flags.

## Tests

| Fault | Test | On `4e7be89` |
|---|---|---|
| A handoff right after an addition makes outcomes unknown | Scenario `handoff_to_added_copy` | Both writes are unknown |
| A wrong history applies a write twice | The mutations "transfer a request history without ..." | |
