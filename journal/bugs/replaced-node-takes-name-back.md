# A replaced node took its name back while its replacement restarted

**Found by** a model-run test of earlier leads. The replacement then exited, and `status` advised an empty primary for intact data.

**Cause.** `registerNode` gives the name of a down node to any other node id. The record of a replaced node is deleted, so it looked like a new one.

**Fix.** The registration shows that the directory has been in the cluster. At another address, `CheckDirectory` gives such a directory a used name only if
shards depend on it and none on the name's owner. The leader checks this before it proposes the registration, so `Apply` is unchanged. At the same address it is
still admitted, for a volume that was mounted late.

**Tests.** `TestReplacedNodeRegainsItsNameOnlyIfShardsNeedIt`, which fails if `CheckDirectory` accepts everything.

**Cost and limits.** If shards need both nodes, the operator starts the former one with another `--name`, as the error says.
