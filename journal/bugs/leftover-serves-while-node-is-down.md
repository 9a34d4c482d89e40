# An outdated directory replaced a node that was down and had the same advertised address

**Found by** a model-run test of what [an earlier fix](leftover-with-same-advertised-address.md) left open.
A node was killed, and an older copy of its directory started on another host with the same advertised address. An index without replicas was green, and reads missed 83 of 300 documents.

**Cause.** The control plane checked a directory only if its address differed from the registered one. At the same address it relied on the second member of a promotion, which a shard with one member lacks.

**Fix.** A registration whose saved incarnation is below the verification of a sole member sets `Node.first_outdated_incarnation`. That member is not promoted, and `status` says why. Later starts of the same directory
inherit the value, and the current directory clears it. `accept-data-loss` serves the old data, and `recover-cluster` names the copy as a risk.

**Rejected.** Refusing the node: its replicated shards must recover without an operator, and `accept-data-loss` needs a live node. Clearing the member's verification: the current directory could not return by itself.

**Tests.** `TestSoleMemberInAnOutdatedDirectoryIsNotPromoted` and `TestRecoveryReportsASoleMemberInAnOutdatedDirectory`, both seen to fail without the fix.

**Cost and limits.** It needs cluster version 4. A restored image from before the node's last start now needs `accept-data-loss` for shards without replicas.
An image from after the last start has the current incarnation, so no process can tell it from a crash at the time of the image.
