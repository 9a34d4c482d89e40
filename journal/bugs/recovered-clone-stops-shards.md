# recover-cluster on a clone stopped shards of the original

**Found by** a model-run test with copied data directories. 4 of 12 shards of the original stayed unreadable, with green health.

**Cause.** The clone took over a connection, as in [the other bug of clones](cloned-cluster-loses-writes.md). Its far higher terms made the original's
primaries step down.

**Fix.** The same: the original refuses the clone's connections.

**Tests.** `TestOnlyTheRegisteredProcessOrAddressIsAdmitted`, which fails without the check.

**Cost and limits.** None beyond those of that fix.
