# A node that crashed before saving a change accepts its loss

**Found by** a model-run test of what [an earlier fix](bug-restarted-node-accepts-lost-changes.md) left open.
The retention was raised from 10 s to 90 days, 100 documents were written, and all processes crashed at once. The only controller returned with an old disk. Two of three nodes joined it, and all documents expired. With the crash 3 s later, every node refused.

**Cause.** A node saves most states up to 1.5 s after it applies them, and can detect only the loss of a saved state.

**Why it is open.** Saving before each such change would stop a node with a hung disk from applying states, so it was not built. The fault model excludes an old disk of a single controller.

**Test.** `tests/knownbugs/testdata/gaps/crashed-node-accepts-lost-change/repro.py`, which is expected to fail.
