# One spurious 404 made a cleanup delete files of a running snapshot

**Found by** a model-run test of the operator's tools.

**Trigger.** The parent of a running snapshot is deleted. The cleanup's request for one of the parent's manifests gets a 404 without an S3 error, as from a proxy.

**Effect.** The cleanup deleted the shard's inherited tables. The snapshot ended as `SUCCESS`, and could not be restored.

**Causes.** The S3 library reports any 404 as `NoSuchKey`. And the cleanup took a deleted parent's missing manifest as proof that its child does not use it.

**Fix.** A 404 without an S3 error is an outage, and the request is repeated, unless a listing confirms that the object is missing. A shard whose running snapshot has a parent without a manifest keeps all its files, so a manifest that is really lost is harmless too.

**Rejected.** Repeating every such 404 without the listing would stop all snapshots behind a proxy that strips error bodies. Reading the child's manifest misses a child that has read the parent's, and not yet written its own.

**Elsewhere.** The same 404 failed an upload at once, and marked intact files as bad. A complete snapshot's missing manifest already kept its shard's files.

**Tests.** `TestBare404ProvesNoLoss`, `TestLostManifestOfAParentFreesNoFileOfItsChild`.

**Cost.** If a parent is cleaned up just as its child starts, a shard's garbage can stay until the next cleanup after that child has ended.
