# The current directory counted as outdated if an index was created while an image ran

**Found by** a model-run test of the fixes. [The check for outdated directories](leftover-serves-while-node-is-down.md) caused it.
A node started on an old image, an index without replicas was created, and the node returned to its current directory. 57 of 200 intact documents of an older index stayed unreadable,
and `status` advised starting the current directory.

**Cause.** The image had served a new sole member, which the current directory lacks. The node's record had one mark for all of its sole members.

**Fix.** The record also has `last_current_incarnation`. A directory that has every sole member that its predecessor lacked is outdated only for those that were verified later.

**Not chosen.** Placing no new sole member on such a node. A cluster of one node could then create no index.

**Test.** `TestCurrentDirectoryKeepsItsSoleMembersAfterAnImageHasServedAnother`, seen to fail without the fix.

**Cost and limits.** One field per node, at cluster version 4. The shards that only the image has served still need `accept-data-loss`.
