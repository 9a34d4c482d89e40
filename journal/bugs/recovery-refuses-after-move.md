# recover-cluster called moved copies missing

**Found by** a model-run test of the fixes; `99148f8` has it too. All processes crashed 0.15 s after a move, and the controller lost its disk. Every node returned intact, but the command
exited with "the in-sync copy on node n1 is missing". With `--accept-data-loss` all 500 documents were readable.

**Cause.** The source deleted its copy at once, and nodes save most states up to 1.5 s later. So every saved state still listed a copy that no longer existed.

**Fix.** [Every deletion now follows a liveness check](kept-copy-deleted-after-pause.md) of at least 5 s. Saving the state before the deletion was rejected: a node whose disk hangs loses its
copies in this way, and would stop applying states.

**Test.** `TestRunningNodeChecksLivenessBeforeEachDeletion`, whose case "move" was seen to fail without the fix.

**Cost and limits.** That of the check. If no node can save a state for 5 s, the false alarm returns; it loses nothing.
