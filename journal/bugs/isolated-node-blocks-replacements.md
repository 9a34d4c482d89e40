# An isolated node's copies blocked all replacements

A model-run test of the protocol cut one node off from the other nodes, but not from the controllers, and later killed a second. 32 of 120 shards refused writes
until the partition ended.

**Cause.** Only a primary's removal requests showed that a node is isolated, so the verdict expired 10 s after the node had lost its primaries. Its recovering
copies then counted as usable, and held their primaries' recovery slots.

**Fix.** Primaries already report a peer that answers on no path. If such reports last for four failure timeouts, concern a recovering copy, and the reported
node leads no started replica, the leader treats it as isolated until 3 s after the last report. The planner then replaces its copies, and `status` says that it
could not reach its peers. The reporter could be the isolated one, so it is first asked to contact its members, and does not count while it has lost a member on
a healthy node.

**Test.** `TestUnreachableRecoveringCopyDoesNotBlockAReplacement` failed without the fix.

**Cost and limits.** Once the node has no copy left, nobody reports it. It then gets new copies, which stall for about 3 s until the next verdict. Nodes of
earlier releases send the same reports, so nothing depends on the cluster version.
