# A refusal of metadata ended the replicator, and with it all revocations

**Found by** a model-run test, in which the replicator reached a gateway among its URLs. A limit of the standby, or the deletion of its last administrator, had the same effect.

**Cause.** Any 400 was final, and deletions shared a command with the additions that a limit refuses.

**Fix.** The replicator leaves a URL that refuses it, and retries while the lag grows. It exits only if all URLs refuse its first read. Revocations commit first, in commands of their own, and the last administrator delays no other. See [the design](../user-stamps.md).

**Test.** `TestReplicatorLeavesAGatewayAmongItsURLs` and `TestRevocationsContinueBesideTheLastAdministrator`.
