# A policy's abandoned run was listed as `FAILED`

**Found by** a model's reading in [unreleased work](../fixes-from-unreleased-work.md). On three nodes, a policy that ran every second was stopped 40 times just as a run began.
That left 9 snapshots that were `FAILED` with "it was interrupted". `status` reported no problem, and nothing was lost.

**Cause.** A run writes its start record to the repository before the control plane accepts its task. A change of the policy, or another coordinator's run, then refuses the task, and nobody removed the record.

**Fix.** The job deletes its own record, and requests a cleanup. It does so only in a state that has a new revision of the policy, so that the task cannot start any more, and neither runs nor lists the task,
and only if the repository has no result. The same steps then left no such snapshot.

**Not chosen.** Hiding those runs, and letting the coordinator delete them, caused three further bugs in that work.

**Remaining.** A crash at that moment needed [a later fix](crash-leaves-failed-snapshot.md).

**Test.** `TestPolicyDeletesOnlyAnAbandonedRun` fails without the fix.

**Cost.** A node that is stopped during the start of a run can take 5 s longer to exit.
