# `recover-cluster` did not wait for a node that had just joined

**Found by** a model-run review, and reproduced on real processes in the second of two attempts. A node joined, and acknowledged a new index without replicas and a write. All nodes crashed within a second, and the controller lost its disk.
The new node started late. `recover-cluster` exited 0 without naming it, and the index was gone.

**Cause.** The command waits for the nodes in the newest reported state, and 2 s for others. The other nodes had not yet saved the state with the new node.

**Fix.** A node saves a new node before it acts on a new index or copy. An index is placed only after half of each witness group has applied it, so those nodes then know the new one. A longer wait was rejected, because no
duration covers a node that is down. The save does not wait for space: a node with a full disk must still follow the state, so that its copies can move to the new node.

**Test.** `TestNewNodeIsSavedBeforeItCanGetACopy`.

**Cost and limits.** At most one save on each node for each new node. The first version saved at each join and waited without a bound, which was [a regression](join-blocks-hung-node.md). If every older node was down or could not save since the join, no disk
of theirs can name the new node. The runbook therefore says to start all nodes first, and the command prints their number.
