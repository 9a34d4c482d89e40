# A node with an unsaved state joins a forked history with a different log

**Found by** a model-run test of the fixes. It is older than they are, and is **not fixed**. The trigger is outside the fault model: the only controller returned with an old disk.
A node had crashed before it saved a failover to term 2. The old controller's history also reached term 2, and the node joined it. After `recover-cluster`, health was green, and `verify` reported different copies.
A node that has saved the failover exits instead.

**Cause.** Read, not traced: the node's saved state precedes both histories, so its start finds no lost change, and its entries of term 2 count as a prefix of the primary's.
[The recovery's check](bug-diverged-recovery-mixes-logs.md) comes too late, because the node has then saved the fork's state.

**Why it is open.** No fix was attempted. Saving each new term before its first entry would remove the cause, and put a save of the whole state into every failover.

**What to do.** Never restore a controller's disk; run `recover-cluster`. If `verify` reports a difference, replace the disk of the node that differs.
