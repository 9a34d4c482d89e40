# recover-cluster undid an acknowledged change of users or settings

**Found by** a model-run test of the known issues. A deleted user returned, and a retention fell from 365 days to 40 s.

**Cause.** A node acknowledged the change although it had failed to save the state. `users reset-admin` goes to the controllers, and waited for no node.

**Fix.** A failed save is an error. On a full disk the node uses its startup reserve; otherwise it asks the other live nodes until the request's timeout.
Heartbeats name the saved version, and the leader waits for one before it answers a command directly. Saving every change of users before applying it was not
built, because a hung disk would then delay a revocation.

**Tests.** `TestChangeIsAcknowledgedOnlyIfANodeHasSavedIt` and `TestDirectChangeWaitsUntilANodeHasSavedIt`, which fail if the result of the save is ignored.

**Cost and limits.** If no node can save, a committed change gets 500. `reset-admin` takes up to 1.5 s longer, and does not wait if no node is connected. The
field `NodeHealth.saved_state_version`.
