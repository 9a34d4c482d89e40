# A node that joined during an erasure kept the deleted document

**Found by** a model-run test of the operator's tools. While `_forcemerge` waited for a rebuild, a new node replayed a log that was not erased yet. The answer had `"failed":0`.

**Cause.** The list of nodes was made once, so the final check for new copies omitted that node.

**Fix.** The list is extended before that check. A node that joins after it can only read logs that are already erased.

**Elsewhere.** `verify` lists each shard's members again when its configuration changes.

**Test.** `TestForceMergeChecksANodeThatJoinsMeanwhile` fails without the fix.

**Cost.** Such a request reports a failure, and must be repeated.
