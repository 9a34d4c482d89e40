# A starting node held its clients

**Found by** tests of full nodes, in [unreleased work](../fixes-from-unreleased-work.md).

**Symptom.** Clients connected to a starting node and waited until it had opened its storage, 1.4 s with 450 copies, instead of trying another node.

**Cause.** The HTTP listener was bound first, so the kernel queued their connections.

**Fix.** The node first checks that it can bind the address, and listens once it has started. A port that the system has chosen has no clients yet, and stays bound. Gateways share that code.

**Test.** `TestClientsAreRefusedWhileTheNodeOpensItsStorage` failed without the fix.

**Cost.** If another process takes the port meanwhile, the start fails.
