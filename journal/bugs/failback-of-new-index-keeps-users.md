# A failback of another index revoked nothing

**Found by** a model-run test of the connectors. After a move to a new index at the promoted site, both revoked credentials worked again at both sites.

**Cause.** The evidence for a failback was a record of the promoted index, which a new index lacked.

**Fix.** Revocations belong to the cluster, and travel with the metadata of any index. See [the design](../user-stamps.md).

**Test.** `TestFailbackOfAnotherIndexRevokesAnAdministratorAndKeepsANamesake`.
