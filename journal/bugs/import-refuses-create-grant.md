# Import gets 403 for a user who may only create documents

**Found by** a model-run test of the clients and connectors. `99148f8` imported 100 new lines for a user with `create:scans:state-`. 0.4.0 stores nothing, and exits with 1.

**Cause.** [Another fix](import-recreates-deleted.md) sends a line without `_version` with the external version 1 instead of as a `create`, so that a repeated import keeps deletions. That grant allows external versions only for its prefix.

**Not undone,** because the old bug silently brought back deleted documents, and this one names the missing role. The changelog has the step.

**Options that were read but not built.**

| Option | Why not |
|---|---|
| Resend as `create` after a 403 | It brings the old bug back for these users |
| Let the grant allow the external version 1 | A scanner could replace any document with the external version 0 |
| A `create` that respects tombstones | It is a new request, which OpenSearch and `99148f8` refuse |

**Fixed** in 0.5.0 by the third option. After a 403, the import sends version 1 as [a merge without an origin](../record-merge.md), which replaces no document or tombstone. The test is `TestRoleCreateImportsOnlyNewDocuments`.
