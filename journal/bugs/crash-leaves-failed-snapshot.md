# A crash at the start of a policy's run left a failed snapshot

**Found by** the [independent check](../independent-check.md#sixth-check), with seed 710. It killed every process just as a run started. The next run succeeded, and nothing was lost.

**Cause.** A run writes its start record to the repository before the control plane accepts its task. After a crash between the two, nobody continued it, and it was listed as `FAILED` a minute later.
Only the expiry deleted it, after the next complete snapshot, and not while the policy was stopped. [An earlier fix](abandoned-policy-run-is-failed.md) left this case.

**The promise.** The manual says that a failover only delays a snapshot, and that a policy survives restarts. The run is still due after the crash, and is taken at once under a new name. So the backup was only delayed, and the `FAILED` entry was false.

**Fix.** The start record has the policy's revision, which is the only one at which its task can be accepted. At each later revision, the coordinator deletes such records by an ordinary committed deletion (`runAbandonmentCheck`).
It keeps a record that has a result or a shard's manifest, or that the state lists as running or ended. So a stale listing alone cannot make it delete a snapshot with data.

| Not chosen | Reason |
|---|---|
| Accepting the task first | A task without a start record is a new state for the coordinator and the uploads, also for those of release 0.4.0 during an upgrade |
| Continuing the recorded run | The crash can precede its metadata, its indices can be outdated, and a stopped policy would still leave the record |

**Limits.** The record stays while the policy's latest run has failed, because a run that could not store its failure looks the same, and has reusable files. The next complete snapshot then expires it.
It also stays if the policy is deleted first. After an outage of over a minute, it is listed as `FAILED` until the deletion, which follows the next run's start.
A client's request that is interrupted at that moment was never acknowledged, and its record is still listed as interrupted.

**Tests.** `TestCoordinatorDeletesOnlyTheRunThatACrashHasAbandoned` fails without the fix. On real processes, four crashes at a start record left one `FAILED` snapshot before the fix, and none after it, in one run each.

**Cost.** One more listing of the record names per run or edit of a policy, unless it is failing.
