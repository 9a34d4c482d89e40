# `remove-node` hid the reason of a refusal

**Found by** a model-run test of the fixes. It was a regression of [another fix](remove-node-tries-one-url.md). If the last URL was the node to remove, the command
said "send the request to another node" instead of "drain it before removing it".

**Cause.** It tried the next URL after every 400, and returned the last error.

**Fix.** It continues only after a node's refusal of its own removal, which has the same text in the earlier releases.

**Test.** `TestRemoveNodeReturnsTheReasonOfAnotherRefusal`, seen to fail without the fix.

**Cost.** The command depends on the text of that one refusal. Servers are unchanged.
