# `recover-cluster` ignored a node that had once started without its mount

**Found by** a model-run test of the operator's tools. The node had replaced itself at its own address, and the controllers' disks were lost before it got its directory back. The command called the running node and its intact copy missing.

**Cause.** The fix of [a replaced node in a recovery](replaced-node-in-recovery.md) dropped the report of every replaced node.

**Fix.** The report counts if it comes from the replacement's address, and the replacement neither reports nor has a verified member.

**Not chosen.** `CheckDirectory` alone, as in a registration. It admits every directory without a saved incarnation, and a displaced replacement is no longer reported as missing, although at another address it may still run.

**Test.** `TestRecoveryAdmitsAReplacedNodeOnlyAtTheAddressOfAnUnusedReplacement`. Its case `remounted` fails without the fix.

**Limits.** In the other cases the command still needs `--accept-data-loss`.
