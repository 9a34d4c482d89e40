# A leftover directory displaced a moved node at an election

**Found by** a model-run test of the operator's tools. After a leader change, a leftover copy of a moved node's directory registered first, and the current node
exited. The cluster was green without 83 of 300 documents.

**Cause.** The only guard was the leader's list of sessions, which is empty after an election.

**Fix.** A node saves each new incarnation before it acts under it, and its registration names the last one. `CheckDirectory` refuses a directory at another
address that has missed an incarnation, while the node is alive or has an in-sync copy that was verified later. A new leader also waits 2 s before it lets a
live node change its address, for a copy that was made from a running node. Refusing every outdated directory was considered and not built: an old disk must
recover without an operator. A counter of starts would not work, because each refused start would raise the leftover's.

**Tests.** `TestOutdatedDirectoryDoesNotDisplaceTheCurrentOne`, which fails if `CheckDirectory` accepts everything. The wait of 2 s has no test of its own.

**Cost and limits.** One more synced save at each registration, and the field `Node.saved_incarnation`. At the registered address, or without a readable saved
state, a directory still counts as an old disk.

**A wrong guess.** The first version assumed that an earlier release, which saves about once a second, had always saved its incarnation. `TestFixturesOpen` then refused a
current directory of version 2 at a new address. The check now applies only after a registration by this release.
