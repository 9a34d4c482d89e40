# An outdated directory replaces a node that is down and has the same advertised address

**Found by** a model-run test of what [an earlier fix](bug-leftover-with-same-advertised-address.md) left open.
A node was killed, and an older copy of its directory started on another host with the same advertised address. An index without replicas was green, and reads missed 83 of 300 documents. With another advertised address, the copy served nothing.

**Cause.** The control plane checks a directory only if its address differs from the registered one, and the handshake at startup detects only a running node.

**Test.** `tests/knownbugs/testdata/operator/leftover-serves-while-node-is-down/repro.py`, which is expected to fail.
