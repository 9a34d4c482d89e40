# A replaced node displaced its replacement during recover-cluster

**Found by** a model-run test of the operator's tools. The command called intact copies missing, and with `--accept-data-loss` the current node exited.

**Cause.** `recoverNodes` registered the nodes in the order of their random ids, and the first took the name.

**Fix.** The nodes that the saved state knows register first. A report from a directory that a leader would refuse (`CheckDirectory`) is ignored, so the
leftover of a moved node cannot stand in for it either.

**Tests.** `TestRecoveryKeepsTheNameOfAReplacement`, which fails if unknown nodes register first.

**Cost and limits.** If only the superseded directory runs, the command reports its node as missing.
