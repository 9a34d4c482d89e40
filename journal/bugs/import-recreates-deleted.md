# A repeated import brought back deleted documents

**Found by** a model-run test of the clients.

**How it showed.** A line without `_version` was imported, its document was deleted, and the repeated import stored it again.

**Cause.** Such a line was sent as a `create`, which ignores a tombstone. The manual gives it version 1.

**Fix.** It is sent with the external version 1. The message for a deleted key no longer advises removing `_version`.

**Elsewhere.** Both `sendBulk` and `sendSingle` had the mistake.

**Test.** `TestRepeatedImportKeepsADeletion` fails without the fix, for `_bulk` and for single requests.

**Cost.** Whoever removed `_version` to restore a deleted document must now raise it instead. As before, a deletion protects its key only until the tombstone is purged.
