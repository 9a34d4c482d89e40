# An import failed while shard 0 was down, although no line belonged to it

**Found by** a model-run test of the fixes. It was a regression of [another fix](deleted-index-recovery-drops-newer.md). One superseded line ended the import after `--retry-timeout`,
also in an index that was never restored. That would have hit the import of a salvaged shard while another shard was still down.

**Cause.** The import read a page of shard 0 to get the header `X-Syncset-Restored-Term`.

**Fix.** `HEAD` on the export returns the headers from the cluster state alone. `size=0` was rejected, because its empty page would look like the end of an export. The 405 of an earlier release counts as no restore.

**Test.** `TestImportNeedsOnlyTheShardsOfItsLines`, seen to fail without the fix.

**Cost.** One new method on an existing path. The `HEAD` request replaces a page read, and other requests are unchanged.
