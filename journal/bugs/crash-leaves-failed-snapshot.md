# A crash at the start of a policy's run leaves a failed snapshot (open)

**Found by** the [independent check](../independent-check.md#sixth-check), with seed 710. It killed every process just as a run started. The next run succeeded, and nothing was lost.

**Cause.** A run writes its start record to the repository before the control plane accepts its task. After a crash between the two, nobody continues it, and it is listed as `FAILED` a minute later.
[An earlier fix](abandoned-policy-run-is-failed.md) left this case, but the manual says that a failover only delays a snapshot.

**No fix was attempted.** Accepting the task first would remove the window.

**Test.** `tests/knownbugs/testdata/gaps/crash-leaves-failed-snapshot/repro.py` is expected to fail.
