# The example consumer exited when its alias moved

**Found by** a model-run trial of the manual. The feed refused its cursor with a 400, and the former index's unread scans stayed unbilled.

**Cause.** The consumer knew only one index, under the name `scans`.

**Fix.** The 400 has `cursor_index`. The consumer records that index, keeps reading it under its own name, and starts the new one. The column `shard` has an offset per index, so that existing databases need no conversion, and the view `invoices` counts a key once. Listing the alias's indices in advance was rejected: it cannot name the index of an existing database, and would treat a restored index as a new one.

**Test.** `TestConsumersFollowAnAliasAndFinishItsFormerIndices`.
